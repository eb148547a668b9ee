#include <gmock/gmock.h>

#include "raw_client_fixture.h"

namespace petal {
namespace {

using nbd::Command;
using nbd::Error;
using nbd::Option;
using nbd::OptionReply;
using NbdMalformedInputTest = RawClientFixture;

TEST_F(NbdMalformedInputTest, ClosesOnAViolationOfTheHandshake) {
  const std::string flags = EncodeUint32(nbd::kFlagFixedNewstyle);
  for (const std::string& bytes :
       {EncodeUint32(1 << 2), flags + std::string(sizeof(nbd::OptionHeader), 'x'),
        flags + EncodeOption(Option::kExportName, "missing\n"),
        flags + Encode(nbd::OptionHeader{.option = Option::kExportName, .length = UINT32_MAX})}) {
    RecordingStream& client = OpenStream();
    Receive(client, sizeof(nbd::Greeting));
    Send(client, bytes);
    WaitUntilClosed(client);
    EXPECT_EQ(client.received, "");
  }
}

TEST_F(NbdMalformedInputTest, RefusesInvalidOptionsAndContinues) {
  RecordingStream& client = StartNegotiation();
  const std::string name = EncodeString("disk");
  const std::vector<std::pair<std::string, OptionReply>> cases = {
      {EncodeOption(Option{99}, "data"), OptionReply::kErrorUnsupported},
      {EncodeOption(Option::kList, "x"), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kStructuredReply, "x"), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kGo), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kGo, EncodeUint32(UINT32_MAX) + "disk"), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kInfo, name + "\xff\xff"), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kSetMetaContext, name + EncodeUint32(0)), OptionReply::kErrorInvalid},
      {EncodeOption(Option::kListMetaContext, name + EncodeUint32(UINT32_MAX)),
       OptionReply::kErrorInvalid},
      {EncodeGo(""), OptionReply::kErrorUnknown},
      {EncodeGo("a\n\x1b"), OptionReply::kErrorUnknown}};
  for (const auto& [option, expected_reply] : cases) {
    Send(client, option);
    EXPECT_EQ(ReceiveFinalOptionReply(client), expected_reply) << testing::PrintToString(option);
  }
  EXPECT_THAT(last_option_payload, testing::HasSubstr("no disk 'a\\n\\x1b'"));
  Send(client, EncodeOption(Option::kAbort, "ignored"));
  EXPECT_EQ(ReceiveFinalOptionReply(client), OptionReply::kAck);
  WaitUntilClosed(client);
}

TEST_F(NbdMalformedInputTest, RefusesAnOversizedOptionWithoutReadingIt) {
  RecordingStream& client = StartNegotiation();
  Send(client, Encode(nbd::OptionHeader{.option = Option::kGo, .length = 1 * kGiB}));
  EXPECT_EQ(ReceiveFinalOptionReply(client), OptionReply::kErrorTooBig);
  WaitUntilClosed(client);
}

TEST_F(NbdMalformedInputTest, AContextSelectedForAnotherExportIsNotActive) {
  RecordingStream& client = StartNegotiation();
  Send(client, EncodeOption(Option::kStructuredReply) +
                   EncodeOption(Option::kSetMetaContext, EncodeString("other") + EncodeUint32(1) +
                                                             EncodeString("base:allocation")) +
                   EncodeGo("disk") + EncodeRequest(Command::kBlockStatus, 0, 512));
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(ReceiveFinalOptionReply(client), OptionReply::kAck);
  }
  EXPECT_EQ(ReceiveStruct<nbd::ChunkHeader>(client).type, nbd::ChunkType::kError);
}

TEST_F(NbdMalformedInputTest, RefusesInvalidRequestsAndContinues) {
  RecordingStream& client = Connect("disk");
  const std::vector<std::pair<std::string, Error>> cases = {
      {EncodeRequest(Command{42}, 0, 512), Error::kInvalid},
      {EncodeRequest(Command::kRead, 0, 512, 1 << 15), Error::kInvalid},
      {EncodeRequest(Command::kRead, 0, 512, nbd::kCommandFlagDontFragment), Error::kInvalid},
      {EncodeRequest(Command::kRead, kDiskSize - 1, 2), Error::kInvalid},
      {EncodeRequest(Command::kRead, UINT64_MAX, 2), Error::kInvalid},
      {EncodeRequest(Command::kRead, 0, 32 * kMiB + 1), Error::kInvalid},
      {EncodeRequest(Command::kTrim, kDiskSize, 1), Error::kInvalid},
      {EncodeRequest(Command::kCache, kDiskSize, 1), Error::kInvalid},
      {EncodeRequest(Command::kFlush, 0, 1), Error::kInvalid},
      {EncodeRequest(Command::kBlockStatus, 0, 512), Error::kInvalid},
      {EncodeRequest(Command::kWriteZeroes, 1, UINT32_MAX), Error::kNoSpace},
      {EncodeRequest(Command::kWrite, 0, 1, nbd::kCommandFlagNoHole) + "x", Error::kInvalid},
      {EncodeWrite(UINT64_MAX, "xx"), Error::kNoSpace},
      {EncodeWrite(0, std::string(32 * kMiB + 1, 'x')), Error::kInvalid},
      {EncodeRequest(Command::kRead, kDiskSize, 0), Error::kNone},
      {EncodeRequest(Command::kTrim, 0, 0), Error::kNone},
      {EncodeRequest(Command::kWriteZeroes, 0, 0, nbd::kCommandFlagNoHole), Error::kNone},
      {EncodeWrite(0, ""), Error::kNone},
      {EncodeRequest(Command::kFlush, 0, 0, nbd::kCommandFlagFua), Error::kNone}};
  for (const auto& [request, expected_error] : cases) {
    EXPECT_EQ(Execute(client, request), expected_error)
        << testing::PrintToString(request.substr(0, sizeof(nbd::RequestHeader)));
  }
  EXPECT_EQ(disk.write_count, 0);
  Send(client, std::string(sizeof(nbd::RequestHeader), 'x'));
  WaitUntilClosed(client);
  EXPECT_EQ(client.received, "");
}

TEST_F(NbdMalformedInputTest, AcceptsASessionOneByteAtATime) {
  RecordingStream& client = StartNegotiation();
  for (const char byte : EncodeGo("disk") + EncodeWrite(4095, "abc")) {
    Send(client, {byte});
    RunFor(50us);
  }
  EXPECT_EQ(ReceiveFinalOptionReply(client), OptionReply::kAck);
  EXPECT_EQ(ReceiveStruct<nbd::SimpleReply>(client).error, Error::kNone);
  EXPECT_EQ(disk.contents.substr(4095, 3), "abc");
}

TEST_F(NbdMalformedInputTest, ReleasesEveryMutatedSession) {
  RestartServer({.reserved_bytes_per_connection = 8 * kKiB});
  const std::string session =
      EncodeOption(Option::kStructuredReply) +
      EncodeOption(Option::kSetMetaContext,
                   EncodeString("disk") + EncodeUint32(1) + EncodeString("base:allocation")) +
      EncodeGo("disk") + EncodeWrite(1, "data") + EncodeRequest(Command::kBlockStatus, 1, 9000) +
      EncodeRequest(Command::kRead, 1, 30000, nbd::kCommandFlagDontFragment) +
      EncodeRequest(Command::kWriteZeroes, 1, 30000, nbd::kCommandFlagNoHole) +
      EncodeRequest(Command::kDisconnect, 0, 0);
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    std::string bytes = session;
    for (int count = 0; count < 2; ++count) {
      bytes[random() % bytes.size()] ^= static_cast<char>(1 << random() % 8);
    }
    Send(StartNegotiation(), bytes);
    for (uint64_t count = random() % 8; count > 0; --count) RunFor(0s);
    clients.clear();
  }
  RunUntil([&] { return server->GetConnectionCount() == 0; });
  EXPECT_GT(disk.write_count, 0);
  EXPECT_EQ(Execute(Connect("disk"), EncodeWrite(0, "x")), Error::kNone);
}

TEST(NbdUriTest, DescribesLocalAddressesAndRefusesOthers) {
  EXPECT_EQ(*MakeNbdUriTemplate("unix:/run/a b&{}\xc3"),
            "nbd+unix:///{}?socket=/run/a%20b%26%7B%7D%C3");
  EXPECT_EQ(*MakeNbdUriTemplate("[::1]:10809"), "nbd://[::1]:10809/{}");
  EXPECT_THAT(GetMessage(MakeNbdUriTemplate("0.0.0.0:10809").status()),
              testing::HasSubstr("without authentication"));
  EXPECT_THAT(GetMessage(MakeNbdUriTemplate("unix:nbd.sock").status()),
              testing::HasSubstr("absolute path"));
}

}  // namespace
}  // namespace petal
