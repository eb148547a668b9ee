#include "client/read_balancer.h"

#include <algorithm>

namespace petal {
namespace {

// Change of the share per second and unit of load below the mean of the replicas.
constexpr double kGain = 6;
// The fraction of the correction that is forgotten per second.
constexpr double kDecayRate = 0.02;
// Loads are averages over about this time, so older ones say nothing about the present.
constexpr double kMaxStepSeconds = 0.2;

}  // namespace

ReadBalancer::Weight& ReadBalancer::GetWeight(StoreId store, double default_share) {
  auto* weight = std::ranges::find(weights_, store, &Weight::store);
  return weight != weights_.end() ? *weight : weights_.emplace_back(Weight{store, default_share});
}

void ReadBalancer::SetShares(const ReadShares& shares) {
  decltype(weights_) weights;
  for (const ReadShare share : shares)
    weights.emplace_back(GetWeight(share.store)).share = share.fraction;
  weights_ = std::move(weights);
}

size_t ReadBalancer::ChooseReplica(Time now, std::span<const Candidate> candidates) {
  const double seconds = std::min(kMaxStepSeconds, ToSeconds(now - time_));
  time_ = now;
  const double even_share = 1 / static_cast<double>(candidates.size());
  double mean_load = 0;
  for (const Candidate candidate : candidates) mean_load += even_share * candidate.load;
  double share_sum = 0;
  for (const Candidate candidate : candidates) {
    Weight& weight = GetWeight(candidate.store, even_share);
    weight.correction +=
        seconds * (kGain * (mean_load - candidate.load) - kDecayRate * weight.correction);
    weight.correction = std::clamp(weight.correction, -weight.share, 1 - weight.share);
    share_sum += weight.share + weight.correction;
  }
  size_t best_index = 0;
  Weight* best = nullptr;
  for (size_t index = 0; index < candidates.size(); ++index) {
    Weight& weight = GetWeight(candidates[index].store);
    const double share =
        share_sum > 0 ? (weight.share + weight.correction) / share_sum : even_share;
    weight.credit += share;
    if (share == 0 || (best != nullptr && weight.credit <= best->credit)) continue;
    best = &weight;
    best_index = index;
  }
  best->credit -= 1;
  return best_index;
}

}  // namespace petal
