#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/service/receipt/receipt_inbox.h"
#include "core/service/receipt/receipt_writer.h"
#include "core/support/log_rig.h"
#include "core/wire/receipt_frame.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Word = TargetReceipt::Word;

constexpr NodeId gate{7};
constexpr NodeId sender{1};

PairKey key_with(NodeId console) {
    return {static_cast<std::uint8_t>(console)};
}

Entry to_zone(std::string name, NodeId console = sender, std::uint16_t members = 49) {
    return {.console = console, .payload = bytes_of("close"), .zone = ZoneAddress{std::move(name), members}};
}

// A member of two zones.
struct Member {
    struct Sent {
        Instant at;
        NodeId console{};
        TargetReceipt receipt;
    };

    Member() { boot(); }

    void boot() {
        log.boot();
        roster.emplace(config, Recovered{log.disk.records}, *log.log, *log.writes, gossip);
        const auto state = [](Instant at) { return DatedState{"", at.time_since_epoch() / stamp_tick}; };
        writer.emplace(ReceiptWriter::Host{gate, InstallationNonce{9}, BootTag{}, *roster, *log.log,
                                           *log.writes, key_with, state},
                       log.disk.records, Seed{1});
        writer->on_log_changed(now);
    }

    void sync() {
        log.sync();
        writer->on_log_changed(now);
    }

    LogIndex deliver(const Entry& entry) {
        log.append(entry);
        sync();
        return log.log->delivered();
    }

    void report(LogIndex index) {
        writer->report({index, Outcome::done});
        sync();
    }

    std::vector<Sent> run_for(Duration time) {
        std::vector<Sent> sent;
        const Instant end = now + time;
        while (writer->next_deadline().value_or(Instant::max()) <= end) {
            now = std::max(now, *writer->next_deadline());
            floods += writer->take_notice(now,
                                          [&](NodeId console, const TargetReceipt& receipt) {
                                              sent.push_back({now, console, receipt});
                                              return true;
                                          })
                          ? 1
                          : 0;
        }
        now = end;
        return sent;
    }

    LogRig log;
    Instant now;
    NodeConfig config{.id = gate, .directory = {{{gate, "", {"north", "west"}}}}};
    GossipStore gossip;
    std::optional<NodeRoster> roster;
    std::optional<ReceiptWriter> writer;
    int floods = 0;
};

TEST(ReceiptWaves, MembersThatTakeAboutAsLongToActAnswerTogetherAndOnlyOnce) {
    for (const auto& [taken, wave] : {std::pair<Duration, Duration>{0s, 200ms},
                                      {150ms, 200ms},
                                      {300ms, 1200ms},
                                      {2s, 4200ms},
                                      {4050ms, 4200ms},
                                      {5s, 7200ms}}) {
        Member member;
        member.deliver(to_zone("north"));
        EXPECT_THAT(member.run_for(taken), IsEmpty());
        member.report(1);
        const auto sent = member.run_for(1min);
        ASSERT_EQ(sent.size(), 1U);
        EXPECT_EQ(std::pair(sent[0].at, sent[0].receipt.word), std::pair(Instant{wave}, Word::done));
    }
}

TEST(ReceiptWaves, AMemberThatNeverReportsSaysThatItHasTheEntry) {
    Member member;
    member.deliver(to_zone("north"));
    EXPECT_EQ(member.run_for(7200ms).at(0).receipt.word, Word::delivered);
}

TEST(ReceiptWaves, ASmallZoneAnswersAsLoneTargetsDo) {
    Member member;
    member.report(member.deliver(to_zone("north", sender, few_targets_max)));
    EXPECT_FALSE(member.run_for(0s).at(0).receipt.is_of_crowd);
}

TEST(ReceiptWaves, AReceiptRepeatsWhatWasLatelyToldOfThatZoneAndCoversIt) {
    Member member;
    member.report(member.deliver(to_zone("north")));
    const TargetReceipt first = member.run_for(1s).at(0).receipt;
    member.report(member.deliver(to_zone("west")));
    member.report(member.deliver(to_zone("north", NodeId{2})));
    member.deliver(to_zone("north"));
    member.run_for(1s);
    member.report(member.deliver(to_zone("north")));
    const TargetReceipt newest = member.run_for(1s).at(0).receipt;
    EXPECT_THAT(newest.earlier, ElementsAre(1));
    EXPECT_TRUE(covers(newest, first));
    EXPECT_FALSE(covers(first, newest));
}

TEST(ReceiptWaves, UnderOverloadAMemberAnswersSeldomAndLeavesNothingOut) {
    Member member;
    std::set<LogIndex> told;
    std::size_t receipts = 0;
    for (int second = 0; second < 80; ++second) {
        if (second < 60) {
            member.report(member.deliver(to_zone("north", sender, 600)));
        }
        for (const auto& [at, console, receipt] : member.run_for(1s)) {
            ++receipts;
            told.insert(receipt.index);
            told.insert(receipt.earlier.begin(), receipt.earlier.end());
        }
    }
    EXPECT_EQ(told.size(), 60U);
    EXPECT_LE(receipts, 8U);
}

TEST(ReceiptWaves, NoMemberWaitsLongerThanItsConsoleAllows) {
    for (Duration phase{}; phase < 20s; phase += 500ms) {
        Member member;
        member.now += phase;
        for (int count = 0; count < 8; ++count) {
            member.deliver(to_zone("north", sender, 600));
        }
        const auto sent = member.run_for(wave_wait_max);
        EXPECT_EQ(sent.at(sent.size() - 1).receipt.index, 8U);
    }
}

TEST(ReceiptWaves, ARequestIsAnsweredByFloodOnlyIfItComesAgain) {
    Member member;
    member.report(member.deliver(to_zone("north")));
    member.run_for(1min);
    for (const int floods : {0, 1}) {
        member.writer->hear_request(member.now, sender, {{gate, 1}}, {});
        EXPECT_EQ(std::ssize(member.run_for(5s)), 1 - floods);
        EXPECT_EQ(member.floods, floods);
    }
}

TEST(ReceiptWaves, AChangeToItsEarlierEntriesVoidsAReceipt) {
    Member member;
    member.report(member.deliver(to_zone("north")));
    member.deliver(to_zone("north"));
    member.report(member.deliver(to_zone("north")));
    TargetReceipt receipt = member.run_for(1s).at(0).receipt;
    ReceiptInbox inbox{sender, [](NodeId) { return key_with(sender); }};
    inbox.add(receipt);
    receipt.earlier = {2, 1};
    inbox.add(receipt);
    const auto sheets = inbox.take(*member.log.log);
    ASSERT_EQ(sheets.size(), 1U);
    EXPECT_EQ(receipt_for(sheets[0].second, 2), ReceiptState::delivered);
}

// The model is a map from each entry to the first outcome that has reached the disk.
struct ModelledMember {
    void sync() {
        member.sync();
        for (const auto& [index, outcome] : std::exchange(unsaved, {})) {
            if (saved.emplace(index, outcome).second) {
                owed.insert(index);
            }
        }
    }

    void listen(Duration time) {
        for (const Member::Sent& sent : member.run_for(time)) {
            BitWriter out;
            write_parcels(out, std::array{Parcel{.receipts = {{sent.receipt}}}}, {}, 1);
            BitReader in{out.bytes()};
            ReceiptInbox inbox{sent.console, [&](NodeId) { return key_with(sent.console); }};
            inbox.add(read_parcels(in, {}, 1).at(0).receipts.at(0).receipt);
            const ReceiptSheet sheet = inbox.take(*member.log.log).at(0).second;
            for (const EntryOutcome& told : sheet.outcomes) {
                RC_ASSERT(saved.contains(told.index) && saved.at(told.index) == told.outcome);
                RC_ASSERT(own.at(told.index) == sent.console);
                owed.erase(told.index);
            }
        }
    }

    void deliver(Random& random) {
        const std::string zone = std::array{"north", "west", "south"}.at(random.below(3));
        const auto console = static_cast<NodeId>(1 + random.below(2));
        sync();
        const LogIndex index = member.deliver(to_zone(zone, console, random.chance(0.2) ? 600 : 20));
        if (zone != "south") {
            own[index] = console;
        }
    }

    Member member;
    std::map<LogIndex, NodeId> own;
    std::map<LogIndex, Outcome> unsaved;
    std::map<LogIndex, Outcome> saved;
    std::set<LogIndex> owed;  // in this boot
};

RC_GTEST_PROP(ReceiptWavesProperty, AConsoleLearnsJustWhatIsSaved, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    ModelledMember model;
    Member& member = model.member;
    for (int step = 0; step < 150; ++step) {
        const std::uint64_t lot = random.below(20);
        if (lot < 6 || model.own.empty()) {
            model.deliver(random);
            continue;
        }
        const auto [index, console] =
            *std::next(model.own.begin(), static_cast<int>(random.below(model.own.size())));
        if (lot < 12) {
            const Outcome outcome = random.chance(0.7) ? Outcome::done : Outcome::failed;
            member.writer->report({index, outcome});
            model.unsaved.emplace(index, outcome);
        } else if (lot < 14) {
            model.sync();
        } else if (lot < 18) {
            model.listen(random.between(0s, 5s));
        } else if (lot < 19) {
            member.writer->hear_request(member.now, console, {{gate, index}}, {});
        } else {
            member.boot();
            model.unsaved.clear();
            model.owed.clear();
        }
    }
    model.listen(30s);
    RC_ASSERT(model.owed.empty());
}

}  // namespace
}  // namespace emberline
