// What nodes and senders make of commands while units are replaced.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Each;
using testing::Not;

constexpr NodeId gate = node(6);

Scenario yard_with(std::uint64_t seed) {
    Scenario scenario = field(yard_of(8), 2);
    scenario.seed = seed;
    return scenario;
}

class VerdictYard {
public:
    explicit VerdictYard(std::uint64_t seed = 1) : scenario(yard_with(seed)) {
        warm_up(mesh);
        mesh.run_for(5s);
    }

    // Too long for a signature in the same frame.
    Mesh::Label send(NodeId console, std::vector<NodeId> targets = {}, std::size_t bytes = 200) {
        const std::string name = std::to_string(++sent);
        Submission submission{.payload = Bytes(bytes, '.'), .retry_key = name, .expiry = std::nullopt};
        std::ranges::copy(name, submission.payload.begin());
        submission.targets = std::move(targets);
        return mesh.submit(console, std::move(submission));
    }

    CommandUpdate progress_of(Mesh::Label label) {
        const Mesh::Submitted& command = mesh.submitted().at(label);
        CommandUpdate progress;
        mesh.call(command.console, [&](Node& console, Instant) {
            progress = console.command(command.progress.ticket).value_or(CommandReport{}).progress;
        });
        return progress;
    }

    CommandUpdate outcome_of(Mesh::Label label) {
        EXPECT_TRUE(mesh.run_until([&] { return progress_of(label).index.has_value(); }, 90s));
        mesh.run_for(5s);
        return progress_of(label);
    }

    void carry_orders() {
        ASSERT_TRUE(office.hand_to(node(1)));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(1)); }, 60s));
        office.confirm();
    }

    void swap(NodeId unit, bool wipes = true) {
        mesh.crash(unit);
        mesh.host(unit).install(office.bundle_for(unit));
        if (wipes) {
            mesh.act(ActionKind::wipe_disk, unit);
        }
        mesh.boot(unit);
    }

    // As `provision --add-authority` writes it.
    void boot_upgraded(NodeId unit) {
        NodeConfig upgraded = mesh.host(unit).config();
        upgraded.credentials.policy.added_later = true;
        mesh.crash(unit);
        mesh.host(unit).install(upgraded);
        mesh.boot(unit);
        mesh.run_for(30s);
    }

    // With their findings applied, up to the first that it cannot judge yet.
    std::vector<Entry> log_at(NodeId reader) {
        std::vector<Entry> log;
        mesh.call(reader, [&](Node& one, Instant now) {
            for (LogIndex index = one.first_index(); index <= one.status(now).delivered; ++index) {
                std::optional<Entry> entry = one.entry(index);
                if (!entry) {
                    return;
                }
                log.push_back(std::move(*entry));
            }
        });
        return log;
    }

    // Of a console's commands after the first order.
    std::vector<Verdict> verdicts_after_order(NodeId reader, NodeId console) {
        std::vector<Verdict> verdicts;
        bool is_after = false;
        for (const Entry& entry : log_at(reader)) {
            is_after = is_after || entry.verdict == Verdict::order;
            if (is_after && entry.console == console && entry.verdict != Verdict::order) {
                verdicts.push_back(entry.verdict);
            }
        }
        return verdicts;
    }

    std::vector<Mesh::Label> send_while_replaced(const UnitChange& change, std::vector<NodeId> targets,
                                                 std::size_t bytes = 200) {
        std::vector<Mesh::Label> labels(100);
        std::ranges::generate(labels, [&] { return send(node(2), targets, bytes); });
        mesh.run_for(1s);
        office.sign(change);
        carry_orders();
        return labels;
    }

    const UnitChange new_console{.revoked = {node(2)}, .added = {{node(2), Role::console}}};
    const Scenario scenario;
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    int sent = 0;
};

class VerdictStory : public testing::Test, protected VerdictYard {};

TEST_F(VerdictStory, AReplacedConsolesUnsignedCommandsAreForgedAndItsSuccessorsAreNot) {
    send_while_replaced(new_console, {});
    std::vector<Verdict> verdicts = verdicts_after_order(gate, node(2));
    ASSERT_THAT(verdicts, testing::AllOf(Not(IsEmpty()), Each(Verdict::forged)));

    swap(node(2));
    EXPECT_EQ(outcome_of(send(node(2))).proof, ProofKind::signature);
    mesh.run_for(30s);
    EXPECT_EQ(outcome_of(send(node(2))).proof, ProofKind::none);
    verdicts.insert(verdicts.end(), {Verdict::applies, Verdict::unproven});
    swap(node(7));
    swap(gate, false);
    mesh.run_for(60s);
    for (const NodeId reader : {node(2), gate, node(7)}) {
        EXPECT_EQ(verdicts_after_order(reader, node(2)), verdicts);
    }
}

TEST_F(VerdictStory, AForgedEntryAnswersNoRetryAtTheReplacement) {
    const std::vector<Mesh::Label> labels = send_while_replaced(new_console, {gate}, 120);
    const auto lost = std::ranges::find(labels, Verdict::forged,
                                        [&](Mesh::Label label) { return progress_of(label).verdict; });
    ASSERT_NE(lost, labels.end());
    const std::vector<Entry> log = log_at(gate);
    const Entry sound = log.at(progress_of(labels.front()).index.value() - 1);
    const Entry forged = log.at(progress_of(*lost).index.value() - 1);
    swap(node(2));
    mesh.run_for(60s);
    const auto is_repeat = [&](const Entry& first) {
        const std::string key{first.payload.begin(), std::ranges::find(first.payload, '.')};
        bool repeated = false;
        mesh.call(node(2), [&](Node& console, Instant now) {
            repeated =
                console.submit(now, {.payload = first.payload, .retry_key = key, .targets = {gate}}).repeated;
        });
        return repeated;
    };
    EXPECT_TRUE(is_repeat(sound));
    EXPECT_FALSE(is_repeat(forged));
}

// The order stands still meanwhile, so the emptied console takes the retry before it can know of its end.
TEST_F(VerdictStory, ARevokedConsoleOnAnEmptyDiskFindsItsRetryBehindTheOrder) {
    const std::vector<NodeId> voters{node(3), node(4), node(5), node(6), node(7)};
    for (const NodeId voter : voters) {
        mesh.act(ActionKind::pause, voter);
    }
    office.sign({.revoked = {node(2)}});
    ASSERT_TRUE(office.hand_to(node(1)));
    mesh.run_for(1s);
    const Submission open{.payload = Bytes(9, '.'), .retry_key = "a", .expiry = 3s, .targets = {gate}};
    const Mesh::Label label = mesh.submit(node(2), open);
    mesh.run_for(1s);
    mesh.crash(node(2));
    mesh.act(ActionKind::wipe_disk, node(2));
    mesh.boot(node(2));
    mesh.retry(label);
    mesh.run_for(5s);
    ASSERT_EQ(progress_of(label).state, CommandState::in_doubt);

    for (const NodeId voter : voters) {
        mesh.act(ActionKind::resume, voter);
    }
    mesh.run_for(30s);
    ASSERT_THAT(verdicts_after_order(gate, node(2)), ElementsAre(Verdict::forged));
    EXPECT_EQ(progress_of(label).state, CommandState::accepted);
    EXPECT_EQ(progress_of(label).verdict, Verdict::forged);
}

TEST_F(VerdictStory, ARevokedConsolesForgedTryDoesNotStopItsRetryElsewhere) {
    const std::vector<NodeId> voters{node(3), node(4), node(5), node(6), node(7)};
    for (const NodeId voter : voters) {
        mesh.act(ActionKind::pause, voter);
    }
    office.sign({.revoked = {node(2)}});
    ASSERT_TRUE(office.hand_to(node(1)));
    mesh.run_for(1s);
    const Submission open{.payload = Bytes(9, '.'),
                          .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-0123456789ab",
                          .expiry = 3s,
                          .targets = {gate}};
    const Mesh::Label label = mesh.submit(node(2), open);
    mesh.run_for(1s);
    for (const NodeId voter : voters) {
        mesh.act(ActionKind::resume, voter);
    }
    mesh.run_for(30s);
    ASSERT_THAT(verdicts_after_order(gate, node(2)), ElementsAre(Verdict::forged));
    EXPECT_EQ(progress_of(label).state, CommandState::accepted);
    EXPECT_EQ(progress_of(label).verdict, Verdict::forged);
    EXPECT_FALSE(outcome_of(mesh.submit(node(1), open)).is_repeat);
    EXPECT_THAT(verdicts_after_order(gate, node(1)), ElementsAre(Verdict::applies));
}

TEST_F(VerdictStory, ARecoveredConsoleSendsNothingThatItTookUnderItsOldKey) {
    mesh.cut(FaultKind::partition, {node(2)});
    const Mesh::Label thiefs = send(node(2));
    office.sign({.revoked = {node(2)}});
    carry_orders();
    office.sign(new_console);
    swap(node(2), false);
    mesh.heal();
    outcome_of(send(node(2)));
    EXPECT_THAT(verdicts_after_order(gate, node(2)), ElementsAre(Verdict::applies));
    EXPECT_GE(progress_of(thiefs).state, CommandState::in_doubt);
}

TEST_F(VerdictStory, AMacThatWasOnItsWayToTheOldGateIsNotForgedAtTheNew) {
    send_while_replaced({.revoked = {gate}}, {gate});
    office.sign({.added = {{gate, Role::relay}}});
    swap(gate);
    mesh.run_for(60s);
    EXPECT_THAT(verdicts_after_order(node(1), node(2)), testing::Contains(Verdict::unproven));
    for (const Entry& entry : log_at(gate)) {
        if (!entry.targets.empty()) {
            EXPECT_EQ(entry.verdict, Verdict::applies);
        }
    }
}

TEST_F(VerdictStory, AConsoleThatIsFetchingTheLogMakesNoMac) {
    for (int count = 0; count < 400; ++count) {
        send(node(1));
    }
    outcome_of(send(node(1)));
    swap(node(2));
    const Mesh::Label early = send(node(2), {gate});
    ASSERT_TRUE(mesh.run_until([&] { return progress_of(early).proof.has_value(); }, 60s));
    ASSERT_GT(mesh.status(node(2)).entries_missing, 0);
    EXPECT_EQ(progress_of(early).proof, ProofKind::signature);
    mesh.run_for(2min);
    EXPECT_EQ(outcome_of(send(node(2), {gate})).proof, ProofKind::macs);
}

struct FetchingConsole : VerdictYard {
    using VerdictYard::VerdictYard;
    void play();
    std::vector<std::optional<Verdict>> told;  // first, of each forged command
};

void FetchingConsole::play() {
    for (int count = 0; count < 1500; ++count) {
        send(node(1));
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) == 1500; }, 10min));
    swap(node(2));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).source; }, 60s));
    office.sign({.revoked = {node(2)}});
    std::vector<Mesh::Label> labels(100);
    std::ranges::generate(labels, [&] { return send(node(2)); });
    mesh.run_for(1s);
    ASSERT_TRUE(office.hand_to(node(1)));
    std::map<LogIndex, std::optional<Verdict>> first_told;
    for (const TrueTime end = mesh.now() + 10s; mesh.now() < end; mesh.run_for(10ms)) {
        for (const Mesh::Label label : labels) {
            if (const CommandUpdate progress = progress_of(label);
                progress.index || progress.state == CommandState::accepted) {
                ASSERT_TRUE(progress.index);
                first_told.emplace(*progress.index, progress.verdict);
            }
        }
    }
    ASSERT_GT(mesh.status(node(2)).entries_missing, 0);
    for (const Entry& entry : log_at(gate)) {
        if (entry.verdict == Verdict::forged && first_told.contains(entry.index)) {
            told.push_back(first_told.at(entry.index));
        }
    }
}

// On a few seeds the refill holds the order up for all of the 10 s, and nothing is told.
SEEDED_STORY(VerdictSeeds, AConsoleThatIsFetchingTheLogKnowsWhichOfItsCommandsAreForged) {
    FetchingConsole story{story_seed()};
    story.play();
    EXPECT_THAT(story.told, Each(Verdict::forged));
    figure("stalled", story.told.empty() ? 1 : 0);
}

// The order lies in the console's gap, and no notice brings it before the console has been admitted.
DRAWN_STORY(VerdictSeeds, AConsoleThatHasLeaptOverItsRevocationCallsNoCommandAccepted) {
    int forged = 0;
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
        VerdictYard yard{seed};
        Mesh& mesh = yard.mesh;
        mesh.crash(node(2));
        for (int count = 0; count < 300; ++count) {
            yard.send(node(1));
        }
        yard.outcome_of(yard.send(node(1)));
        // Without the pages of a key, nobody keeps the old unit out of the view.
        yard.office.sign(yard.new_console);
        const std::vector<Bytes> order{yard.office.bundle_for(node(2)).orders.open.front()};
        mesh.call(node(1), [&](Node& one, Instant now) { EXPECT_FALSE(one.carry_orders(now, order)); });
        mesh.run_for(10s);
        mesh.boot(node(2));
        const Mesh::Label label = yard.send(node(2), {gate});
        mesh.run_until([&] { return yard.progress_of(label).state == CommandState::accepted; }, 60s);
        if (const CommandUpdate told = yard.progress_of(label); told.state == CommandState::accepted) {
            EXPECT_EQ(told.verdict, Verdict::forged) << seed;
            ++forged;
        }
    }
    need_scene(forged > 0, "the old console gets a command into the order");
}

TEST_F(VerdictStory, AConsoleThatIsFetchingTheLogNeedsNoRefillToCallItsCommandAccepted) {
    for (int count = 0; count < 1500; ++count) {
        send(node(1));
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) == 1500; }, 10min));
    swap(node(2));
    const Mesh::Label label = send(node(2), {gate});
    ASSERT_TRUE(mesh.run_until([&] { return progress_of(label).state == CommandState::accepted; }, 60s));
    EXPECT_EQ(progress_of(label).index, 1501);
    EXPECT_GT(mesh.status(node(2)).entries_missing, 0);
}

// The voters stand still while the tries are stamped, and the first console dies, so the order stops again
// between the two.
TEST_F(VerdictStory, ANodeThatStartsBetweenTwoTriesDoesNotActOnTheSecond) {
    const std::vector<NodeId> relays{node(3), node(4), node(5), node(7), node(8)};
    const Submission open{.payload = {1},
                          .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-0123456789ab",
                          .expiry = std::nullopt,
                          .targets = {gate}};
    outcome_of(send(node(1)));
    mesh.crash(gate);
    mesh.run_for(4min);
    std::ranges::for_each(relays, [&](NodeId id) { mesh.act(ActionKind::pause, id); });
    mesh.submit(node(1), open);
    mesh.submit(node(1), {.payload = {0}, .targets = {gate}});
    mesh.run_for(2s);
    mesh.act(ActionKind::pause, node(1));
    mesh.run_for(1s);
    mesh.submit(node(2), open);
    mesh.run_for(200ms);
    std::ranges::for_each(relays, [&](NodeId id) { mesh.act(ActionKind::resume, id); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).delivered == 3; }, 10s));
    std::ranges::for_each(relays, [&](NodeId id) { mesh.act(ActionKind::pause, id); });
    mesh.boot(gate);
    mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
    mesh.run_for(20s);
    std::ranges::for_each(relays, [&](NodeId id) { mesh.act(ActionKind::resume, id); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 4; }, 60s));
    mesh.run_for(5s);
    ASSERT_EQ(log_at(node(2)).back().verdict, Verdict::repeat);
    EXPECT_THAT(log_at(gate), ElementsAre(testing::Field(&Entry::verdict, Verdict::unknown)));
}

TEST_F(VerdictStory, ANodeThatStartedLateWaitsForTheOrderThatNamesAConsole) {
    office.sign({.revoked = {node(8)}, .added = {{node(8), Role::console}}});
    swap(node(8));
    outcome_of(send(node(8)));
    mesh.run_for(30s);
    swap(gate);
    mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
    mesh.run_for(20s);
    outcome_of(send(node(8), {gate}));

    mesh.cut(FaultKind::partition, {gate});
    mesh.crash(gate);
    Records& records = mesh.host(gate).disk().folder.records;  // as if it had yet to come
    ASSERT_EQ(records.erase("authority/order/1") + records.erase("authority/known-through"), 2U);
    mesh.boot(gate);
    mesh.run_for(2min);
    EXPECT_THAT(log_at(gate), IsEmpty());
    mesh.heal();
    mesh.run_for(30s);
    EXPECT_THAT(log_at(gate), ElementsAre(testing::Field(&Entry::authenticated, true)));
}

// It goes on hearing the order. The record that gave the console its key may or may not have come by then.
TEST(LateStartStory, ANodeThatIsNotHeardCallsNoTrueCommandForged) {
    bool has_held_back = false;
    for (std::uint64_t seed = 1; seed <= 20 && !has_held_back; ++seed) {
        VerdictYard yard{seed};
        Mesh& mesh = yard.mesh;
        const auto send_for = [&](Duration length) {
            yard.send(node(2), {gate}, 20);
            mesh.run_for(length);
        };
        mesh.crash(node(2));
        yard.office.install_new_unit(node(2));
        mesh.boot(node(2));
        send_for(40s);
        yard.swap(gate);
        mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
        for (int step = 0; step < 300 && !mesh.status(gate).caught_up; ++step) {
            send_for(100ms);
        }
        ASSERT_TRUE(mesh.status(gate).caught_up);
        mesh.cut(FaultKind::mute, {gate});
        for (int second = 0; second < 80; ++second) {
            send_for(1s);
        }
        has_held_back = yard.log_at(gate).empty();
        mesh.heal();
        mesh.run_for(30s);
        EXPECT_THAT(yard.log_at(gate),
                    testing::AllOf(Not(IsEmpty()), Each(testing::Field(&Entry::authenticated, true))));
    }
    EXPECT_TRUE(has_held_back);
}

TEST_F(VerdictStory, ANodeThatStartedLateFindsATakeoverThatCameBeforeItsOrder) {
    outcome_of(send(node(1)));
    swap(gate);
    mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
    mesh.run_for(20s);
    office.sign(new_console);
    carry_orders();
    swap(node(2));
    outcome_of(send(node(2)));
    mesh.run_for(90s);

    mesh.crash(gate);
    Records& records = mesh.host(gate).disk().folder.records;  // as if the order had yet to be linked
    ASSERT_EQ(records.erase("authority/order/1") + records.erase("proof/takeover/1/2"), 2U);
    mesh.boot(gate);
    mesh.run_for(30s);
    ASSERT_EQ(outcome_of(send(node(2), {gate})).proof, ProofKind::macs);
    EXPECT_THAT(verdicts_after_order(gate, node(2)), ElementsAre(Verdict::applies, Verdict::applies));
}

TEST_F(VerdictStory, ANodeThatStartedLateHoldsBackAWrongProofUntilItKnowsAllOrders) {
    outcome_of(send(node(1)));
    swap(gate);
    mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
    mesh.run_for(20s);
    outcome_of(send(node(2), {}, 20));
    NodeConfig misled = mesh.host(gate).config();
    misled.credentials.consoles.at(node(2)) = misled.credentials.consoles.at(node(1));
    mesh.crash(gate);
    mesh.host(gate).install(misled);
    ASSERT_EQ(mesh.host(gate).disk().folder.records.erase("authority/known-through"), 1U);
    mesh.cut(FaultKind::partition, {gate});
    mesh.boot(gate);
    mesh.run_for(2min);
    EXPECT_THAT(log_at(gate), IsEmpty());
    mesh.heal();
    mesh.run_for(30s);
    EXPECT_THAT(log_at(gate), ElementsAre(testing::Field(&Entry::verdict, Verdict::forged)));
}

class VerdictAtPresent : public VerdictStory {
protected:
    void SetUp() override {
        mesh.crash(node(2));
        lengthen_log();
    }

    // By more than a node fetches while it signs on.
    void lengthen_log() {
        for (int count = 0; count < 800; ++count) {
            send(node(1));
        }
        const Mesh::Label last = send(node(1));
        ASSERT_TRUE(mesh.run_until([&] { return progress_of(last).index.has_value(); }, 10min));
    }

    // That console skips all that the log has so far.
    void start_at_present() {
        const NodeId console = node(2);
        lengthen_log();
        mesh.act(ActionKind::wipe_disk, console);
        mesh.boot(console);
        bool has_started = false;  // it refuses until it has signed on
        for (const TrueTime end = mesh.now() + 60s; !has_started && mesh.now() < end; mesh.run_for(10ms)) {
            mesh.call(console,
                      [&](Node& late, Instant now) { has_started = late.start_at_present(now).has_value(); });
        }
        mesh.run_for(20s);
        mesh.call(console, [](Node& late, Instant) { EXPECT_GT(late.first_index(), 1); });
    }

    bool is_accepted_soon(Mesh::Label label) {
        return mesh.run_until([&] { return progress_of(label).state == CommandState::accepted; }, 90s);
    }
};

TEST_F(VerdictAtPresent, AConsoleThatSkippedNoOrderCallsItsCommandAccepted) {
    boot_upgraded(gate);
    boot_upgraded(node(1));
    start_at_present();
    outcome_of(send(node(1), {gate}));
    const Mesh::Label label = send(node(2), {gate});
    ASSERT_TRUE(is_accepted_soon(label));
    EXPECT_EQ(progress_of(label).index, log_at(gate).back().index);
    EXPECT_EQ(log_at(gate).back().verdict, Verdict::applies);
}

TEST_F(VerdictAtPresent, AConsoleThatMissedItsRevocationTellsOfNoSuccess) {
    office.sign(new_console);
    // Without the pages of a key, nobody keeps the old unit out of the view.
    const std::vector<Bytes> order{office.bundle_for(node(2)).orders.open.front()};
    mesh.call(node(1), [&](Node& one, Instant now) { EXPECT_FALSE(one.carry_orders(now, order)); });
    mesh.run_for(10s);
    lengthen_log();
    mesh.act(ActionKind::wipe_disk, node(2));
    mesh.boot(node(2));
    // The order may reach it before or after its admission. If the command goes out, all must call it forged.
    const Mesh::Label label = send(node(2), {gate});
    const bool went_out = is_accepted_soon(label);
    EXPECT_EQ(progress_of(label).verdict == Verdict::forged, went_out);
    mesh.run_for(20s);
    EXPECT_EQ(mesh.submitted().at(send(node(2), {gate})).refusal, Refusal::revoked);
    EXPECT_EQ(verdicts_after_order(gate, node(2)), std::vector(went_out ? 1 : 0, Verdict::forged));
}

TEST_F(VerdictAtPresent, AConsoleThatSkippedAnothersOrderCallsItsCommandAccepted) {
    office.sign({.added = {{node(8), Role::console}}});
    carry_orders();
    for (const int id : {3, 4, 5, 6, 7, 8, 1}) {
        boot_upgraded(node(id));
    }
    start_at_present();
    const Mesh::Label label = send(node(2), {gate});
    ASSERT_TRUE(is_accepted_soon(label));
    EXPECT_EQ(log_at(gate).back().verdict, Verdict::applies);
}

TEST_F(VerdictStory, NobodyCanPassForAConsoleThatHasItsKeysAndHasSentNothing) {
    boot_upgraded(gate);
    boot_upgraded(node(2));
    boot_upgraded(node(2));
    ASSERT_THAT(log_at(gate), ElementsAre(testing::Field(&Entry::verdict, Verdict::order)));
    mesh.call(gate, [](Node& reader, Instant) {
        Entry made_up{.index = 2, .console = node(2), .payload = Bytes(4), .targets = {gate}};
        EXPECT_EQ(run_check(reader.proof_check(made_up).value()), Finding::forged);
        made_up.console = node(1);  // which has sent no introduction
        EXPECT_EQ(run_check(reader.proof_check(made_up).value()), Finding::forged);
    });
}

TEST_F(VerdictStory, AConsoleThatIsMadeARelayBringsItsOwnOrder) {
    office.sign({.revoked = {node(2)}, .added = {{node(2), Role::relay}}});
    swap(node(2));
    mesh.run_for(60s);
    outcome_of(send(node(1), {node(2)}));
    EXPECT_TRUE(log_at(node(2)).back().authenticated);
}

}  // namespace
}  // namespace emberline
