#pragma once

#include "cli/image/image_reader.h"
#include "cli/image/image_writer.h"
#include "cli/image/threaded_disk.h"
#include "cli/progress.h"
#include "client/backup/content_digest.h"

namespace petal {

struct CopyResult {
  uint64_t size_bytes = 0;
  // Without holes and blocks of zeros.
  uint64_t data_bytes = 0;
  ContentDigest digest;
};

// `disk` must be empty.
StatusOr<CopyResult> CopyImageToDisk(ImageReader& image, ThreadedDisk& disk,
                                     ProgressPrinter& progress);

// Also finishes `image`.
StatusOr<CopyResult> CopyDiskToImage(ThreadedDisk& disk, ImageWriter& image,
                                     ProgressPrinter& progress);

}  // namespace petal
