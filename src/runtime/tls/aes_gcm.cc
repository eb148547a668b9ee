#include "runtime/tls/aes_gcm.h"

#include "runtime/tls/openssl.h"

#ifdef PETAL_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace petal {
namespace {

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
    PETAL_CHECK(
        EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, nullptr) == 1);
  }

  Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, MutableByteSpan data) override {
    Transform(/*encrypts=*/true, nonce, associated_data, data, data.data());
    Tag tag{};
    PETAL_CHECK(Finish());
    PETAL_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(tag), &tag) == 1);
    return tag;
  }

  bool Decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan ciphertext, Tag tag,
               uint8_t* output) override {
    Transform(/*encrypts=*/false, nonce, associated_data, ciphertext, output);
    PETAL_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(tag), &tag) == 1);
    return Finish();
  }

 private:
  void Transform(bool encrypts, const Nonce& nonce, ByteSpan associated_data, ByteSpan input,
                 uint8_t* output) {
    EVP_CIPHER_CTX* const context = context_.get();
    int length = 0;
    PETAL_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), encrypts, nullptr) ==
                1);
    PETAL_CHECK(EVP_CipherUpdate(context, nullptr, &length, associated_data.data(),
                                 static_cast<int>(associated_data.size())) == 1);
    PETAL_CHECK(EVP_CipherUpdate(context, output, &length, input.data(),
                                 static_cast<int>(input.size())) == 1);
  }

  bool Finish() {
    int length = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &length) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX> context_;
};

#ifdef PETAL_HAS_IPSEC_MB

// Threads may share the manager, because the GCM functions only read its function table.
IMB_MGR* GetManager() {
  static IMB_MGR* const shared_manager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    PETAL_CHECK(manager != nullptr);
    init_mb_mgr_avx512(manager);
    PETAL_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return shared_manager;
}

bool HasVectorAes() {
  // The library reads CPUID alone; the compiler's check includes the operating system's support.
  static const bool is_supported =
      __builtin_cpu_supports("avx512f") &&
      (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  return is_supported;
}

class VectorAesGcm final : public AesGcm {
 public:
  explicit VectorAesGcm(const Key& key) { IMB_AES128_GCM_PRE(GetManager(), key.data(), &key_); }
  ~VectorAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  Tag Encrypt(const Nonce& nonce, ByteSpan associated_data, MutableByteSpan data) override {
    gcm_context_data context{};
    Tag tag{};
    IMB_AES128_GCM_ENC(GetManager(), &key_, &context, data.data(), data.data(), data.size(),
                       nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                       tag.size());
    return tag;
  }

  bool Decrypt(const Nonce& nonce, ByteSpan associated_data, ByteSpan ciphertext, Tag tag,
               uint8_t* output) override {
    gcm_context_data context{};
    // It differs from `tag` unless the library overwrites it.
    Tag expected_tag = tag;
    ++expected_tag[0];
    IMB_AES128_GCM_DEC(GetManager(), &key_, &context, output, ciphertext.data(), ciphertext.size(),
                       nonce.data(), associated_data.data(), associated_data.size(),
                       expected_tag.data(), expected_tag.size());
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key) {
#ifdef PETAL_HAS_IPSEC_MB
  if (HasVectorAes()) return std::make_unique<VectorAesGcm>(key);
#endif
  return CreateWithOpenSsl(key);
}

std::unique_ptr<AesGcm> AesGcm::CreateWithOpenSsl(const Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace petal
