#include "loadgen/nbd_uri.h"

#include <gtest/gtest.h>

namespace petal::bench {
namespace {

TEST(BenchNbdUriTest, ParsesTcpAndUnixUris) {
  EXPECT_EQ(*ParseNbdUri("nbd://host"), (NbdUri{"host:10809", ""}));
  EXPECT_EQ(*ParseNbdUri("nbd://[::1]:7/a%40b"), (NbdUri{"[::1]:7", "a@b"}));
  EXPECT_EQ(*ParseNbdUri("nbd+unix:///vm?socket=/a%20b/s"), (NbdUri{"unix:/a b/s", "vm"}));
  EXPECT_EQ(*ParseNbdUri("nbd+unix://?socket=s"), (NbdUri{"unix:s", ""}));
}

TEST(BenchNbdUriTest, RejectsOtherText) {
  for (const char* text : {"", "vm", "nbd://", "nbd://host:x/vm", "nbd+unix:///vm", "ftp://host"}) {
    EXPECT_FALSE(ParseNbdUri(text).ok()) << text;
  }
}

}  // namespace
}  // namespace petal::bench
