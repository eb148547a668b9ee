#include "simulation/checker/agreement_checker.h"

#include <gmock/gmock.h>

#include "paxos/state.pb.h"
#include "simulation/environment/simulated_paxos_storage.h"
#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

TEST(AgreementCheckerTest, RejectsDifferentValuesOnlyOnceBothAreChosen) {
  Simulation simulation(1);
  SimulatedProcess process(simulation, "host");
  AgreementChecker checker;
  const auto commit_on_new_member = [&](const std::string& command, uint64_t chosen_slot) {
    paxos::Entry entry;
    entry.set_slot(1);
    entry.mutable_value()->add_commands(command);
    paxos::MemberState state;
    state.set_chosen_slot(chosen_slot);
    SimulatedPaxosStorage storage;
    checker.Observe(storage.Open(process))
        ->Commit({state.SerializeAsString(), {{1, entry.SerializeAsString()}}}, [] {});
  };
  commit_on_new_member("first", 1);
  commit_on_new_member("first", 1);
  commit_on_new_member("second", 0);
  EXPECT_TRUE(checker.GetViolation().ok());
  commit_on_new_member("second", 1);
  EXPECT_THAT(GetMessage(checker.GetViolation()), ::testing::HasSubstr("slot 1"));
}

}  // namespace
}  // namespace petal
