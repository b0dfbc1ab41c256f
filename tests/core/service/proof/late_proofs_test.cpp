// What a replacement makes of MACs and late signatures, whoever has put them in the log.
#include <gmock/gmock.h>

#include "core/port/crypto.h"
#include "core/service/proof/authority.h"
#include "core/service/proof/proof.h"
#include "core/service/proof/verifier.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr NodeId sender{1};
constexpr NodeId other_console{2};
constexpr NodeId gate{7};
const Authority authority{.secret = {1}};
constexpr PairKey old_key{9};

NodeConfig new_gate() {
    const CredentialIssuer issuer{
        authority, {{sender, Role::console}, {other_console, Role::console}, {gate, Role::relay}}};
    NodeConfig config{.id = gate, .mesh = MeshId{1}, .credentials = issuer.credentials_for(gate)};
    config.incarnation.generation = 1;
    config.credentials.signing = SigningKey{5};
    return config;
}

class AtAReplacement : public testing::Test {
protected:
    void SetUp() override {
        trust.follow(chain);
        rig.log->repeats().judge_proofs_with(
            [this](const Entry& entry) { return verifier.check_as_try(entry, *rig.log); });
    }

    LogIndex order(const Entry& entry) {
        rig.append(entry);
        rig.sync();
        const LogIndex index = rig.log->tip().index;
        const StoredEntry stored = rig.log->entry_store().read(index).value();
        chain.on_entry(index, stored);
        verifier.on_prefix(index, stored, *rig.log);
        return index;
    }

    void enrol() {
        const Enrolment record{.id = gate,
                               .incarnation = rig.config.incarnation,
                               .key = public_key_of(rig.config.credentials.signing.value())};
        order({.payload = sign_admin_record(authority.signing_key(), record)});
        ASSERT_EQ(trust.standing_at(end_of_log), Standing::holder);
    }

    LogIndex command(const PairKey& key, std::uint64_t tag) {
        Entry entry{.console = sender,
                    .stamp = static_cast<Stamp>(10 * (rig.log->tip().index + 1)),
                    .payload = Bytes(200, 'x'),
                    .targets = {gate},
                    .retry_tag = packed({.hash = tag, .is_checked = true})};
        set_blank_proof(entry, ProofKind::macs);
        std::copy_n(hmac_sha256(key, proven_text(rig.config.mesh, {&entry, 1})).begin(), mac_bytes,
                    entry.proof.bytes.begin());
        return order(entry);
    }

    void sign_for(LogIndex index, NodeId signer, NodeId carrier) {
        const LateSignature late{gate, rig.log->tip().index, {digest_of(rig.config.mesh, entry_at(index))}};
        order(
            {.console = carrier, .payload = sign_late(authority.console_key(signer), rig.config.mesh, late)});
    }

    [[nodiscard]] PairKey own_key() const { return trust.key_with(sender, end_of_log).value(); }
    [[nodiscard]] Entry entry_at(LogIndex index) const { return rig.log->entry(index).value(); }
    [[nodiscard]] Finding finding_at(LogIndex index) const {
        return run_check(verifier.check_of(entry_at(index), *rig.log).value());
    }

    LogRig rig{new_gate()};
    GossipStore gossip;
    AdminChain chain{rig.config, {}, rig.log->entry_store(), *rig.writes, gossip};
    Trust trust{rig.config};
    Verifier verifier{rig.config, trust, {}, *rig.writes};
};

TEST_F(AtAReplacement, OnlyItsOwnConsoleCanSignForAnEntry) {
    const LogIndex close = command(old_key, 1);
    const LogIndex thiefs = command(old_key, 2);
    enrol();
    sign_for(close, other_console, other_console);
    sign_for(close, other_console, sender);
    EXPECT_EQ(finding_at(close), Finding::unproven);
    sign_for(close, sender, sender);
    EXPECT_EQ(finding_at(close), Finding::authentic);
    EXPECT_EQ(finding_at(thiefs), Finding::unproven);
}

TEST_F(AtAReplacement, ALongLogIsLookedAtAgainInShortTurnsAndNoEntryIsCalledUnprovenMeanwhile) {
    constexpr std::size_t work_max = 8;
    const LogIndex close = command(old_key, 1);
    enrol();
    for (std::size_t count = 0; count < 10 * work_max; ++count) {
        order({.payload = {1}});
    }
    sign_for(close, sender, sender);
    rig.config.caps.judging_work = work_max;
    Verifier{rig.config, trust, {}, *rig.writes}.look_again(0, *rig.log);
    rig.sync();

    Verifier restarted{rig.config, trust, {}, *rig.writes};
    restarted.start(rig.disk.records, *rig.log, chain);
    int turns = 0;
    for (; restarted.is_looking(); ++turns) {
        EXPECT_FALSE(restarted.check_of(entry_at(close), *rig.log));
        restarted.look_on(*rig.log);
    }
    EXPECT_EQ(turns, 9);
    EXPECT_EQ(run_check(restarted.check_of(entry_at(close), *rig.log).value()), Finding::authentic);
}

TEST_F(AtAReplacement, AForgedCopyMakesNoCommandARepeat) {
    enrol();
    command(old_key, 1);
    EXPECT_EQ(entry_at(command(own_key(), 1)).verdict, Verdict::unknown) << "it may have been a true try";
    EXPECT_EQ(finding_at(command(old_key, 2)), Finding::forged) << "its console has the new key by now";
    EXPECT_EQ(entry_at(command(own_key(), 2)).verdict, Verdict::applies);
}

// Every other node calls the retry a repeat, which overrides nothing.
TEST_F(AtAReplacement, ARetryInDoubtDoesNotSurelyOverrideACondition) {
    enrol();
    const LogIndex first = command(old_key, 1);
    command(own_key(), 1);
    const Entry guarded{.console = sender, .payload = {'y'}, .targets = {gate}, .if_quiet_since = first};
    EXPECT_EQ(entry_at(order(guarded)).verdict, Verdict::unknown);
}

TEST_F(AtAReplacement, ARetryOfTheOldUnitsCommandIsARepeat) {
    command(old_key, 1);
    enrol();
    EXPECT_EQ(entry_at(command(own_key(), 1)).verdict, Verdict::repeat);
}

TEST(LateSignatures, TheLongestFitsACommandAndComesBack) {
    const LateSignature late{gate, log_index_max, std::vector(late_digests_max, TextDigest{3})};
    const Bytes payload = sign_late({1}, MeshId{1}, late);
    EXPECT_LE(payload.size(), command_bytes_max);
    EXPECT_EQ(read_late_signature(payload), late);
}

}  // namespace
}  // namespace emberline
