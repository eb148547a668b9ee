#include "protocol/view_signer.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

class ViewSignerTest : public ::testing::Test {
 protected:
  ViewSignerTest() { signer_.SetKey("first key"); }

  pb::SignedMessage SignRequest(uint64_t nonce) {
    pb::RelayedRequest request;
    request.set_nonce(nonce);
    return signer_.SignRequest(request);
  }

  ViewSigner signer_;
};

TEST_F(ViewSignerTest, RequestNeedsItsBodyAndTheKey) {
  const pb::SignedMessage request = SignRequest(1);
  EXPECT_EQ(signer_.VerifyRequest(request).value().nonce(), 1U);
  pb::SignedMessage changed = request;
  changed.set_body(SignRequest(2).body());
  EXPECT_FALSE(signer_.VerifyRequest(changed).ok());
  signer_.SetKey("second key");
  EXPECT_FALSE(signer_.VerifyRequest(request).ok());
  signer_.SetKey("");
  EXPECT_FALSE(signer_.VerifyRequest(SignRequest(1)).ok());
}

TEST_F(ViewSignerTest, ResponseIsValidOnlyForItsRequest) {
  const pb::SignedMessage request = SignRequest(1);
  const pb::SignedMessage response = signer_.SignResponse(pb::Response(), request);
  EXPECT_TRUE(signer_.VerifyResponse(response, request).ok());
  EXPECT_FALSE(signer_.VerifyResponse(response, SignRequest(2)).ok());
  EXPECT_FALSE(signer_.VerifyResponse(request, request).ok());
  EXPECT_FALSE(signer_.VerifyRequest(response).ok());
}

}  // namespace
}  // namespace petal
