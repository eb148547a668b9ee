#include "daemon/device_files.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(DeviceFilesTest, RecognizesDeviceNodesInEverySubdirectoryOfDev) {
  for (const char* path : {"/dev/nvme0n1", "/dev/disk/by-id/ssd", "/dev/mapper/group-volume",
                           "/dev/group/volume", "/dev/md/array"}) {
    EXPECT_TRUE(IsDeviceNodePath(path)) << path;
  }
  for (const char* path : {"/dev/shm/cluster/device-0", "/devices/0", "/srv/dev/device-0"}) {
    EXPECT_FALSE(IsDeviceNodePath(path)) << path;
  }
}

}  // namespace
}  // namespace petal
