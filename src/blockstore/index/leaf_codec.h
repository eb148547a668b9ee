#pragma once

// A patch replaces the records of a block range, from one layer up. A leaf's block holds one patch,
// and its delta holds more. See docs/block-index.md.

#include "blockstore/index/index_view.h"

namespace petal::blockstore {

// Appends the patch that restates the records of `index` in `blocks` from `first_layer` up.
void EncodePatch(const IndexView& index, BlockRange blocks, Layer first_layer, ByteVector& output);

// Returns the end of a long prefix of `blocks` whose patch takes at most `max_size` bytes, but of
// at least one block. It prefers the end of a stripe. It does not divide a leading lost run of
// identical pages, because each part would take about as many bytes as the whole.
uint64_t FindPatchEnd(const IndexView& index, BlockRange blocks, size_t max_size);

// Applies the next patch of `reader`. Returns false if it is malformed or exceeds `bounds`. The
// records outside `needed` are unspecified afterwards.
bool ApplyPatch(ByteReader& reader, BlockRange bounds, BlockRange needed, BlockIndex& index,
                FreeQueue& replaced);

}  // namespace petal::blockstore
