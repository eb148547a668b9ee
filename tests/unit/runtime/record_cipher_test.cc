#include "runtime/tls/record_cipher.h"

#include <vector>

#include "support/uring_fixture.h"

namespace petal {
namespace {

constexpr TrafficSecret kSecret = {1, 2, 3};

std::vector<uint8_t> EncryptText(RecordCipher& sender, const std::string& text) {
  std::vector<uint8_t> record(text.size() + RecordCipher::kOverheadBytes);
  std::ranges::copy(text, &record[RecordCipher::kHeaderBytes]);
  sender.Encrypt(RecordType::kApplicationData, record);
  return record;
}

std::optional<std::string> DecryptText(RecordCipher& receiver, ByteSpan record) {
  std::vector<uint8_t> output(record.size());
  const auto content = receiver.Decrypt(record, output);
  if (!content) return std::nullopt;
  return std::string(AsStringView(content->data));
}

TEST(AesGcmTest, BothLibrariesAgreeAndRefuseAWrongTag) {
  const AesGcm::Key key = {9, 8, 7};
  const std::array ciphers = {AesGcm::Create(key), AesGcm::CreateWithOpenSsl(key)};
  const ByteSpan header = AsBytes("header");
  for (size_t size = 1; size < 17 * kKiB; size += 1 + size / 16) {
    const std::string text = MakeRandomBytes(size, size);
    const auto nonce = LoadStruct<AesGcm::Nonce>(AsBytes(MakeRandomBytes(12, size)));
    for (size_t index = 0; index < ciphers.size(); ++index) {
      std::vector<uint8_t> data(text.begin(), text.end());
      AesGcm::Tag tag = ciphers[index]->Encrypt(nonce, header, data);
      std::vector<uint8_t> output(size);
      AesGcm& other = *ciphers[1 - index];
      ASSERT_TRUE(other.Decrypt(nonce, header, data, tag, output.data()));
      ASSERT_TRUE(AsStringView(output) == text);
      tag[size % tag.size()] ^= 1;
      ASSERT_FALSE(other.Decrypt(nonce, header, data, tag, output.data()));
    }
  }
}

TEST(RecordCipherTest, RefusesEveryChangedByte) {
  RecordCipher sender(kSecret);
  const std::vector<uint8_t> record = EncryptText(sender, "content");
  RecordCipher receiver(kSecret);
  EXPECT_EQ(DecryptText(receiver, record), "content");
  for (size_t index = 0; index < record.size(); ++index) {
    std::vector<uint8_t> changed = record;
    changed[index] ^= 1;
    RecordCipher new_receiver(kSecret);
    EXPECT_EQ(DecryptText(new_receiver, changed), std::nullopt) << index;
  }
}

TEST(RecordCipherTest, RefusesRepeatedSkippedAndOutdatedRecords) {
  RecordCipher sender(kSecret);
  const std::vector<uint8_t> first = EncryptText(sender, "same");
  const std::vector<uint8_t> second = EncryptText(sender, "same");
  RecordCipher repeating(kSecret);
  EXPECT_EQ(DecryptText(repeating, first), "same");
  EXPECT_EQ(DecryptText(repeating, first), std::nullopt);
  RecordCipher skipping(kSecret);
  EXPECT_EQ(DecryptText(skipping, second), std::nullopt);
  RecordCipher updated(kSecret);
  updated.UpdateKey();
  EXPECT_EQ(DecryptText(updated, first), std::nullopt);
}

TEST(RecordCipherTest, BoundsTheRecordSize) {
  const auto parse_size = [](uint8_t type, uint16_t length) {
    return RecordCipher::ParseRecordSize(std::array<uint8_t, 5>{
        type, 3, 3, static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)});
  };
  EXPECT_EQ(parse_size(23, 16), std::nullopt);
  EXPECT_EQ(parse_size(23, 17), 22);
  EXPECT_EQ(parse_size(23, 16401), 16406);
  EXPECT_EQ(parse_size(23, 16402), std::nullopt);
  EXPECT_EQ(parse_size(21, 17), std::nullopt);
}

}  // namespace
}  // namespace petal
