#include "core/service/proof/proof.h"

#include <gmock/gmock.h>

#include "core/entry/admin_record.h"
#include "core/entry/command_pack.h"
#include "core/service/proof/authority.h"
#include "core/service/proof/verifier.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::Each;
using testing::ElementsAre;
using enum Finding;

constexpr NodeId sender{1};
constexpr NodeId other_console{2};
constexpr NodeId gate{7};
constexpr NodeId siren{8};
constexpr NodeId added_since{9};

const CredentialIssuer issuer{
    {.secret = {1}},
    {{sender, Role::console}, {other_console, Role::console}, {gate, Role::relay}, {siren, Role::relay}}};

Submission of_length(std::size_t bytes, std::vector<NodeId> targets = {}) {
    static int count = 0;
    return {.payload = Bytes(bytes, 'x'),
            .retry_key = std::to_string(++count),
            .targets = std::move(targets),
            .first_try = true};
}

class Proofs : public testing::Test {
protected:
    void SetUp() override {
        console.config = {
            .id = sender, .mesh = node.config.mesh, .credentials = issuer.credentials_for(sender)};
        console.boot();
        console.admit();
    }

    Message stamp(const std::vector<Submission>& submissions) {
        for (const Submission& submission : submissions) {
            ticket = console.submit(submission);
        }
        Draft draft = console.stamp({pack_commands_max}).value();
        return {.stamp = console.source.stamp, .kind = draft.kind, .body = std::move(draft.body)};
    }

    void order(const Message& message, NodeId from = sender) {
        node.log->append(from, message);
        node.sync();
    }

    // Orders what a unit without the console's keys can make up.
    void inject(const Entry& entry, NodeId from = sender) {
        Draft draft = seal(entry);
        order({.stamp = ++console.source.stamp, .kind = draft.kind, .body = std::move(draft.body)}, from);
    }

    [[nodiscard]] NodeConfig config_of(NodeId id) const {
        return {.id = id, .mesh = node.config.mesh, .credentials = issuer.credentials_for(id)};
    }

    static std::optional<ProofCheck> check_at(const NodeConfig& config, LogRig& rig, LogIndex index) {
        const Trust trust{config};
        const Verifier verifier{config, trust, rig.disk.records, *rig.writes};
        return verifier.check_of(rig.log->entry(index).value(), *rig.log);
    }

    std::vector<Finding> findings_at(const NodeConfig& config) {
        std::vector<Finding> findings;
        for (LogIndex index = 1; index <= node.log->delivered(); ++index) {
            findings.push_back(run_check(check_at(config, node, index).value()));
        }
        return findings;
    }

    std::vector<Finding> findings_at(NodeId id) { return findings_at(config_of(id)); }

    std::vector<Finding> findings_after_upgrade() {
        NodeConfig upgraded = config_of(gate);
        upgraded.credentials.policy.added_later = true;
        const Trust trust{upgraded};
        Verifier earlier_boot{upgraded, trust, {}, *node.writes};
        for (LogIndex index = node.log->delivered(); index > 0; --index) {
            earlier_boot.on_entry(index, node.log->entry_store().read(index).value());
        }
        node.sync();
        return findings_at(upgraded);
    }

    ConsoleRig console;
    LogRig node;
    Ticket ticket = 0;
};

TEST_F(Proofs, EachCommandGetsTheStrongestThatNeedsNoFurtherFrame) {
    const auto proof_and_frames = [&](const Submission& submission) {
        const std::size_t frames = fragment_count(stamp({submission}).body.size());
        return std::pair{console.progress(ticket).proof.value(), frames};
    };
    using Pair = std::pair<ProofKind, std::size_t>;
    EXPECT_EQ(proof_and_frames(of_length(150)), Pair(ProofKind::signature, 1));
    EXPECT_EQ(proof_and_frames(of_length(140, {gate})), Pair(ProofKind::signature, 1));
    EXPECT_EQ(proof_and_frames(of_length(160)), Pair(ProofKind::none, 1));
    EXPECT_EQ(proof_and_frames(of_length(220)), Pair(ProofKind::none, 1));
    EXPECT_EQ(proof_and_frames(of_length(214, {gate})), Pair(ProofKind::macs, 1));
    EXPECT_EQ(proof_and_frames(of_length(200, {gate, siren})), Pair(ProofKind::macs, 1));
    EXPECT_EQ(proof_and_frames(of_length(216, {gate, siren})), Pair(ProofKind::signature, 2));
    EXPECT_EQ(proof_and_frames(of_length(200, {added_since})), Pair(ProofKind::signature, 2));
    EXPECT_EQ(proof_and_frames(of_length(command_bytes_max)), Pair(ProofKind::signature, 5));
}

TEST_F(Proofs, AShortUrgentCommandIsSignedHoweverManyItPasses) {
    Submission urgent = of_length(5, {gate});
    urgent.urgent = true;
    std::vector<Submission> submissions;
    std::generate_n(std::back_inserter(submissions), 27, [] { return of_length(5, {gate}); });
    submissions.push_back(urgent);
    order(stamp(submissions));
    EXPECT_EQ(console.progress(ticket).proof, ProofKind::signature);
}

TEST_F(Proofs, ASignatureHoldsEverywhereAndAMacAtItsTarget) {
    order(stamp({of_length(20)}));
    order(stamp({of_length(200, {gate})}));
    order(stamp({of_length(190, {gate, siren})}));
    order(stamp({of_length(200)}));
    EXPECT_THAT(findings_at(gate), ElementsAre(authentic, authentic, authentic, unproven));
    EXPECT_THAT(findings_at(siren), ElementsAre(authentic, unproven, authentic, unproven));
    EXPECT_THAT(findings_at(NodeConfig{.id = gate}), Each(unproven));
}

TEST_F(Proofs, ASenderOrAMeshCanDemandOne) {
    Submission demanding = of_length(200);
    demanding.demands_proof = true;
    order(stamp({demanding}));
    order(stamp({of_length(200)}));
    console.config.credentials.policy.demands_proof = true;
    order(stamp({of_length(200)}));

    NodeConfig strict = config_of(gate);
    strict.credentials.policy.demands_proof = true;
    EXPECT_THAT(findings_at(strict), ElementsAre(authentic, forged, authentic));
    EXPECT_EQ(ConsoleRig{}.offer(demanding).refusal, Refusal::invalid);
}

TEST_F(Proofs, AProofThatItsSenderDemandsHoldsEverywhereThoughItHasATarget) {
    Submission demanding = of_length(200, {gate});
    demanding.demands_proof = true;
    order(stamp({demanding}));
    EXPECT_THAT(findings_at(siren), ElementsAre(authentic));
}

TEST_F(Proofs, NoChangedBitOfABodyIsAuthentic) {
    for (const std::size_t bytes : {5, 200}) {
        const Message message = stamp({of_length(bytes, {gate})});
        for (std::size_t bit = 0; bit < 8 * message.body.size(); ++bit) {
            Message changed = message;
            changed.body[bit / 8] ^= 1U << bit % 8;
            LogRig fresh;
            fresh.log->append(sender, changed);
            fresh.sync();
            ASSERT_NE(run_check(check_at(config_of(gate), fresh, 1).value()), authentic) << bit;
        }
    }
}

TEST_F(Proofs, ASignedBroadcastCannotBeGivenATargetOrAnotherKind) {
    const Message message = stamp({lasting("open")});
    const Entry signed_broadcast = open_entry(0, {.kind = message.kind, .body = message.body});
    Entry addressed = signed_broadcast;
    addressed.targets = {gate};
    for (const Entry& changed : {addressed, Entry{.payload = message.body}}) {
        const Draft draft = seal(changed);
        LogRig fresh;
        fresh.log->append(sender, {.stamp = message.stamp, .kind = draft.kind, .body = draft.body});
        fresh.sync();
        EXPECT_EQ(run_check(check_at(config_of(gate), fresh, 1).value()), forged);
    }
}

TEST_F(Proofs, HoldOnlyForTheirStampConsoleAndMesh) {
    for (const std::size_t bytes : {5, 200}) {
        Message message = stamp({of_length(bytes, {gate})});
        order(message);
        order(message, other_console);
        message.stamp = ++console.source.stamp;
        order(message);
    }
    EXPECT_THAT(findings_at(gate), ElementsAre(authentic, forged, forged, authentic, forged, forged));
    NodeConfig elsewhere = config_of(gate);
    elsewhere.mesh = MeshId{99};
    EXPECT_THAT(findings_at(elsewhere), Each(forged));
}

TEST_F(Proofs, AProofThatIsMissingOrTooWeakIsForgedEverywhere) {
    inject({.payload = bytes_of("open"), .targets = {gate}});
    inject({.payload = Bytes(200), .targets = {gate}});
    inject({.payload = bytes_of("open")});
    inject({.payload = Bytes(300)});
    inject({.payload = bytes_of("open"), .targets = {gate}, .proof = {ProofKind::macs, Bytes(mac_bytes)}});
    inject({.payload = Bytes(200), .targets = {gate}, .proof = {ProofKind::in_pack}});
    inject({.payload = Bytes(200)}, siren);
    inject({.payload = bytes_of("open"), .proof = {ProofKind::in_pack}});
    EXPECT_THAT(findings_at(siren), testing::AllOf(testing::SizeIs(8), Each(forged)));
}

TEST_F(Proofs, ALoneCountermandOfAnyLengthNeedsASignature) {
    for (const std::size_t marks : {1U, 30U}) {
        BitWriter lone;  // as disk format 5 has it
        lone.number(0);
        lone.number(0);
        lone.raw(seal({.payload = {0}, .targets = {gate}, .overtaken = std::vector<TryMark>(marks)}).body);
        inject({.payload = mark_key_list(lone.bytes())});
    }
    EXPECT_THAT(findings_at(siren), ElementsAre(forged, forged));
}

TEST_F(Proofs, OneTargetCannotMakeAnothersMac) {
    console.config.credentials.pair_keys[gate] = console.config.credentials.pair_keys.at(siren);
    order(stamp({of_length(190, {gate, siren})}));
    EXPECT_THAT(findings_at(gate), ElementsAre(forged));
    EXPECT_THAT(findings_at(siren), ElementsAre(authentic));
}

TEST_F(Proofs, APackHasOneSignatureWhichOutlivesARefill) {
    const Message pack = stamp({of_length(20), of_length(20, {gate}), of_length(20), of_length(20)});
    constexpr std::size_t span_and_giver = 8;
    EXPECT_LT(pack.body.size(), 4 * 30 + span_and_giver + signature_bytes);
    order(pack);
    EXPECT_THAT(findings_at(siren), ElementsAre(authentic, authentic, authentic, authentic));

    LogRig late;
    late.log->jump_to(node.log->tip());
    late.fetch(1, node);
    late.sync();
    EXPECT_FALSE(late.log->entry(1));
    late.refill(node);
    EXPECT_EQ(run_check(check_at(config_of(siren), late, 1).value()), authentic);
}

TEST_F(Proofs, APackCannotBeCutOrShuffled) {
    for (const std::vector<std::size_t>& places :
         {std::vector<std::size_t>{1, 2}, {1, 0, 2}, {0, 0, 1, 2}, {0, 1}, {2}}) {
        Message message = stamp({of_length(10), of_length(10), of_length(10)});
        const std::vector<Draft> commands = commands_in(message);
        std::vector<Draft> chosen;
        std::ranges::transform(places, std::back_inserter(chosen),
                               [&](std::size_t place) { return commands[place]; });
        message.body = pack_commands(chosen).body;
        order(message);
    }
    EXPECT_THAT(findings_at(gate), testing::AllOf(testing::SizeIs(12), Each(forged)));
}

TEST_F(Proofs, OnlyACommandThatCanSupersedeNothingLosesItsGiverToSaveAFrame) {
    const auto keeps_giver = [&](std::size_t bytes, std::string topic) {
        Entry entry{.stamp = 900,
                    .payload = Bytes(bytes),
                    .targets = {gate},
                    .retry_tag = packed({.is_checked = true}),
                    .span = Span{890, 890},
                    .giver = Giver{1, 1, true},
                    .topic = std::move(topic)};
        Prover{console.config, console.trust}.fit_to_frame(entry, false);
        return entry.giver.has_value();
    };
    EXPECT_TRUE(keeps_giver(200, ""));
    EXPECT_FALSE(keeps_giver(211, ""));
    EXPECT_TRUE(keeps_giver(211, "gate"));
    EXPECT_TRUE(keeps_giver(230, ""));
}

TEST_F(Proofs, OnlyACommandThatIsPromptOrCanSupersedeNothingLosesItsOtherClocksToSaveAFrame) {
    for (const auto& [topic, start] :
         {std::pair<std::string, Stamp>{"", 100}, {"gate", 100}, {"gate", 880}}) {
        Entry entry{.stamp = 900,
                    .payload = Bytes(200),
                    .targets = {gate},
                    .span = Span{start, 890, {{ClockName{1}, 500, 500}, {ClockName{2}, 70, 70}}},
                    .giver = Giver{1, 1, true},
                    .topic = topic};
        Prover{console.config, console.trust}.fit_to_frame(entry, false);
        EXPECT_EQ(entry.span.value().on_clocks.empty(), topic.empty() || start > 100);
        EXPECT_TRUE(entry.giver);
    }
}

TEST_F(Proofs, APackPastTheCapIsForged) {
    std::vector<Entry> commands(pack_commands_max + 1, {.payload = {1}});
    const Prover prover{console.config, console.trust};
    prover.choose_proofs(commands, false);
    const Draft draft = prover.prove(commands, 5);
    order({.stamp = 5, .kind = draft.kind, .body = draft.body});
    EXPECT_THAT(findings_at(gate), testing::AllOf(testing::SizeIs(commands.size()), Each(forged)));
}

TEST_F(Proofs, ANodeHaltsBeforeAnOldOrRepeatedCommand) {
    const Message open = stamp({of_length(10, {gate})});
    const Message close = stamp({of_length(10, {gate}), of_length(10)});
    for (const bool restarts : {false, true}) {
        for (const Message& replayed : {open, close}) {
            LogRig liar;
            for (const Message& message : {open, close, replayed}) {
                liar.log->append(sender, message);
            }
            LogRig victim;
            victim.log->jump_to(liar.log->tip());
            for (LogIndex index = 1; index <= liar.log->tip().index; ++index) {
                victim.fetch(index, liar);
                victim.sync();
                restarts ? victim.boot() : void();
            }
            EXPECT_EQ(victim.log->delivered(), 3U);
            EXPECT_TRUE(victim.log->is_halted());
        }
    }
}

TEST_F(Proofs, InheritedEntriesNeedNone) {
    inject({.payload = bytes_of("open"), .targets = {gate}});
    inject({.payload = bytes_of("open"), .targets = {gate}});
    NodeConfig heir = config_of(gate);
    heir.inheritance.entries = 1;
    EXPECT_THAT(findings_at(heir), ElementsAre(unproven, forged));
}

TEST_F(Proofs, AnInheritedEntryThatWasForgedStaysSo) {
    inject({.payload = bytes_of("open"), .targets = {gate}});
    inject({.payload = bytes_of("open"), .targets = {gate}});
    NodeConfig heir = config_of(gate);
    heir.inheritance.entries = 2;
    heir.inherited_forged = {2};
    EXPECT_THAT(findings_at(heir), ElementsAre(unproven, forged));
}

TEST_F(Proofs, WhatAFormerConsoleSentBeforeThereWereAnyIsNotForged) {
    inject({.payload = bytes_of("open"), .targets = {gate}}, siren);
    NodeConfig upgraded = config_of(gate);
    upgraded.credentials.policy.added_later = true;
    EXPECT_THAT(findings_at(upgraded), ElementsAre(unproven));
}

TEST_F(Proofs, ALongBroadcastThatARelayMakesUpDoesNotApply) {
    inject({.payload = Bytes(200)});
    Entry entry;
    apply_finding(findings_at(gate).at(0), entry);
    EXPECT_EQ(std::pair(entry.verdict, entry.authenticated), std::pair(Verdict::unproven, false));
}

TEST_F(Proofs, NobodyCanPassForAConsoleThatHasNeverRunWithItsKeys) {
    const Entry open{.payload = bytes_of("open"), .targets = {gate}};
    inject(open, other_console);
    order(stamp({{.payload = introduction(), .demands_proof = true}}));
    inject(open, other_console);
    EXPECT_THAT(findings_after_upgrade(), ElementsAre(unproven, Finding::order, forged));
}

// All that the node has is its bundle, and the revoked unit has the key in that too.
TEST_F(Proofs, PastTheLimitAnOldCommandIsAuthenticInALogThatARevokedUnitMakesUp) {
    const Message open = stamp({of_length(10, {gate})});
    order(stamp({of_length(10, {gate})}));  // the true log never had the first
    LogRig wiped;
    wiped.log->append(sender, open);
    wiped.sync();
    const Finding finding = run_check(check_at(config_of(gate), wiped, 1).value());
    EXPECT_EQ(finding, authentic);
}

TEST_F(Proofs, AnOldCommandThatAThiefStampsAgainIsNotAuthentic) {
    Message open = stamp({of_length(10, {gate})});
    const Message close = stamp({of_length(11, {gate})});
    LogRig misled;
    misled.log->append(sender, open);
    misled.log->append(sender, close);
    open.stamp = close.stamp + 1;
    misled.log->append(sender, open);
    misled.sync();
    EXPECT_EQ(run_check(check_at(config_of(gate), misled, 1).value()), authentic);
    EXPECT_NE(run_check(check_at(config_of(gate), misled, 3).value()), authentic);
}

TEST_F(Proofs, InAMeshThatBeganWithoutThemEachConsoleNeedsThemFromItsFirst) {
    const Entry open{.payload = bytes_of("open"), .targets = {gate}};
    inject(open);
    order(stamp({of_length(10)}));
    inject(open);
    inject(open, other_console);
    inject(open, siren);

    EXPECT_THAT(findings_after_upgrade(), ElementsAre(unproven, authentic, forged, unproven, forged));
}

}  // namespace
}  // namespace emberline
