#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/service/receipt/receipt_desk.h"
#include "core/service/receipt/receipt_writer.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum ReceiptState;

constexpr NodeId gate{7};
constexpr NodeId sender{1};
constexpr InstallationNonce installation{9};

PairKey key_with(NodeId console) {
    return {static_cast<std::uint8_t>(console)};
}

ReceiptInbox inbox_at(NodeId console) {
    return {console, [console](NodeId) { return key_with(console); }};
}

// The gate's node.
struct Target {
    LogRig log;
    Instant now;
    NodeConfig config{.id = gate};
    DatedState state;
    bool is_holder = true;
    GossipStore gossip;
    std::unique_ptr<NodeRoster> zones;
    std::unique_ptr<ReceiptWriter> writer;

    Target() { boot(); }

    void boot(bool damaged = false) {
        log.boot(damaged);
        zones =
            std::make_unique<NodeRoster>(config, Recovered{log.disk.records}, *log.log, *log.writes, gossip);
        writer = std::make_unique<ReceiptWriter>(
            ReceiptWriter::Host{gate, installation, BootTag{}, *zones, *log.log, *log.writes, key_with,
                                [this](Instant) { return state; }, [this] { return is_holder; }},
            log.disk.records, Seed{1});
        writer->on_log_changed(now);
    }

    void deliver(const Entry& entry) {
        log.append(entry);
        log.sync();
        writer->on_log_changed(now);
        log.sync();
    }

    void report(const EntryOutcome& outcome) {
        writer->report(outcome);
        log.sync();
        writer->on_log_changed(now);
    }

    std::vector<Notice> notices() {
        std::vector<Notice> posted;
        while (const std::optional<Instant> due = writer->next_deadline()) {
            posted.push_back(writer->take_notice(now = *due).value());
        }
        log.sync();
        return posted;
    }
};

ReceiptState receipt_in(const Notice& notice, LogIndex index) {
    GossipStore gossip_store;
    return receipt_for(ReceiptBoard{gossip_store}.offer(notice).value(), index);
}

TEST(Receipts, AfterDamageAReportCountsOnlyOnceTheLogHasTheSameEntryAgain) {
    for (const char* refilled : {"close", "open"}) {
        Target target;
        target.deliver(sent_to({gate}));
        target.report({1, Outcome::failed, "jammed"});
        target.log.disk.entries.clear();
        for (int damage = 0; damage < 2; ++damage) {
            target.boot(true);
            target.log.sync();
        }
        target.boot();
        EXPECT_TRUE(target.notices().empty());

        target.deliver({.payload = bytes_of(refilled), .targets = {gate}});
        target.writer->on_log_changed(target.now);
        const ReceiptSheet sheet = read_receipt_notice(target.notices().at(0)).value();
        const bool is_same = std::string_view{refilled} == "close";
        EXPECT_EQ(receipt_for(sheet, 1), is_same ? failed : delivered);
        EXPECT_EQ(reason_for(sheet, 1), is_same ? "jammed" : "");
    }
}

TEST(Receipts, OnlyATargetPostsAndAQuickOutcomeSharesItsOneTinyNotice) {
    Target target;
    target.deliver({.payload = bytes_of("for everyone")});
    target.deliver(sent_to({NodeId{8}}));
    EXPECT_TRUE(target.notices().empty());

    target.deliver(sent_to({gate}));
    target.now += 100ms;
    target.report({3, Outcome::done});
    const std::vector<Notice> notices = target.notices();
    ASSERT_EQ(notices.size(), 1U);
    EXPECT_LE(notices[0].body.size(), 18U)
        << "two bytes, a nonce, a boot, a mark, an empty state and one console's MAC";
    EXPECT_EQ(receipt_in(notices[0], 3), done);
    EXPECT_EQ(receipt_in(notices[0], 4), unknown);
}

TEST(Receipts, ADeliveryIsToldThoughALaterCommandIsStillBeingSaved) {
    Target target;
    target.log.append(sent_to({gate}));
    target.log.sync();
    target.log.append(sent_to({gate}));
    target.log.log->step();
    target.writer->on_log_changed(target.now);
    const std::vector<Notice> notices = target.notices();
    ASSERT_EQ(notices.size(), 1U);
    EXPECT_EQ(receipt_in(notices[0], 1), delivered);
    EXPECT_EQ(receipt_in(notices[0], 2), unknown);
}

TEST(Receipts, ABurstOfOutcomesIsSpreadOverNoticesAndSurvivesARestart) {
    Target target;
    constexpr LogIndex count = 5 * sheet_outcomes_max / 2;
    for (LogIndex index = 1; index <= count; ++index) {
        target.deliver(sent_to({gate}));
        target.report({index, Outcome::failed});
    }
    target.log.sync();
    target.boot();
    const std::vector<Notice> notices = target.notices();
    ASSERT_EQ(notices.size(), 3U);
    for (LogIndex index = 1; index <= count; ++index) {
        EXPECT_EQ(receipt_in(notices[(index - 1) / sheet_outcomes_max], index), failed);
    }
    target.boot();
    EXPECT_TRUE(target.notices().empty());
    EXPECT_EQ(target.writer->last_notice(), notices.back());
}

TEST(Receipts, AConsolesNotesToItselfPushOutNoOtherOutcome) {
    Target target;
    for (LogIndex index = 1; index <= 2 * outcomes_kept_max; ++index) {
        Entry entry = sent_to({gate});
        if (index > 1) {
            entry.console = gate;
            entry.subject = "run";
        }
        target.deliver(entry);
        target.report({index, Outcome::done});
        target.log.sync();
        EXPECT_EQ(receipt_in(target.notices().back(), index), done);
    }
    target.boot();
    EXPECT_EQ(target.writer->reported(1), Outcome::done);
}

TEST(Receipts, NoNoticeOutgrowsItsBoundWithReasons) {
    Target target;
    for (LogIndex index = 1; index <= sheet_outcomes_max; ++index) {
        target.deliver(sent_to({gate}));
        target.report({index, Outcome::failed, std::string(32, 'x')});
    }
    const std::vector<Notice> notices = target.notices();
    for (LogIndex index = 1; index <= sheet_outcomes_max; ++index) {
        const Notice& notice = notices.at((index - 1) / sheet_reasons_max);
        EXPECT_LE(notice.body.size(), notice_bytes_max);
        EXPECT_EQ(receipt_in(notice, index), failed);
    }
}

TEST(Receipts, AReportIsToldToNobodyUntilItIsSaved) {
    Target target;
    target.deliver(sent_to({gate}));
    target.writer->report({1, Outcome::done});
    target.writer->on_log_changed(target.now);
    EXPECT_EQ(target.writer->report({1, Outcome::failed}), Outcome::done);
    EXPECT_EQ(receipt_for(target.writer->known(), 1), delivered);
    EXPECT_EQ(receipt_in(target.writer->take_notice(target.now += 1s).value(), 1), delivered);
    target.log.sync();
    target.boot();
    EXPECT_EQ(receipt_in(target.notices().at(0), 1), done);
}

TEST(Receipts, ALateStarterVouchesForNothingBeforeItsFirstIndex) {
    Target target;
    target.log.log->jump_to({.index = 50, .hash = 1});
    target.log.log->start_at_present();
    target.deliver(sent_to({gate}));
    const Notice notice = target.notices().at(0);
    EXPECT_EQ(receipt_in(notice, 50), unknown);
    EXPECT_EQ(receipt_in(notice, 51), delivered);
}

TEST(Receipts, AUnitDoesNotTellWhatItHadReportedOfALogThatMayBeAnother) {
    Target target;
    target.deliver(sent_to({gate}));
    target.report({1, Outcome::done});
    ASSERT_EQ(receipt_in(target.notices().at(0), 1), done);
    target.log.log->jump_to({.index = 50, .hash = 1});
    target.log.log->start_at_present();
    target.deliver(sent_to({gate}));
    EXPECT_EQ(receipt_in(target.notices().at(0), 1), unknown);
}

TEST(Receipts, ATargetWithAnOldDiskOutbidsItsForgottenNoticeOnce) {
    Target target;
    target.deliver(sent_to({gate}));
    const Notice forgotten = receipt_notice(gate, target.notices().at(0).version + 5, {});
    target.writer->hear_own(target.now, forgotten);
    const Notice again = target.notices().at(0);
    EXPECT_GT(again, forgotten);
    target.writer->hear_own(target.now, receipt_notice(gate, again.version + 1, {}));
    EXPECT_TRUE(target.notices().empty());
}

TEST(Receipts, AConsoleNeverTakesOneBack) {
    ConsoleRig console;
    console.admit();
    const Ticket ticket = console.submit(lasting("close", {gate, NodeId{8}}));
    const Draft draft = console.stamp().value();
    console.log.judged.index = 5;
    console.console->on_own_entry(5, {.stamp = console.source.stamp, .kind = draft.kind, .body = draft.body});
    enter_receipts(console.console->book(), gate, {.through = 5});
    EXPECT_EQ(console.progress(ticket).receipts.front().state, unknown) << "a restart would lose it";
    console.sync();
    EXPECT_EQ(console.progress(ticket).receipts,
              (std::vector<Receipt>{{gate, delivered}, {NodeId{8}, unknown}}));

    enter_receipts(console.console->book(), gate, {.through = 5, .outcomes = {{5, Outcome::failed}}});
    enter_receipts(console.console->book(), gate, {.through = 9});
    console.sync();
    console.boot();
    EXPECT_EQ(console.progress(ticket).receipts,
              (std::vector<Receipt>{{gate, failed}, {NodeId{8}, unknown}}));
}

Entry from_console(NodeId console) {
    Entry entry = sent_to({gate});
    entry.console = console;
    return entry;
}

// What the target sends by unicast, by console. It must flood nothing.
std::multimap<NodeId, TargetReceipt> unicasts_of(Target& target) {
    std::multimap<NodeId, TargetReceipt> sent;
    while (const std::optional<Instant> due = target.writer->next_deadline()) {
        EXPECT_FALSE(
            target.writer->take_notice(target.now = *due, [&](NodeId console, const TargetReceipt& receipt) {
                sent.emplace(console, receipt);
                return true;
            }));
    }
    return sent;
}

TEST(Receipts, EachConsoleThatNamedTheTargetGetsAUnicastAndNothingIsFlooded) {
    Target target;
    target.log.append(from_console(NodeId{1}));
    target.log.append({.console = NodeId{3}, .payload = bytes_of("for everyone")});
    target.deliver(from_console(NodeId{2}));
    const auto proven = [&](NodeId console, LogIndex index, TargetReceipt::Word word) {
        TargetReceipt receipt{index, 0, word, installation};
        receipt.mac = mac_of(key_with(console), target.log.log->entry(index).value().hash, receipt);
        return receipt;
    };
    const auto first = unicasts_of(target);
    ASSERT_EQ(first.size(), 2U);
    EXPECT_EQ(first.find(NodeId{1})->second, proven(NodeId{1}, 1, TargetReceipt::Word::delivered));
    EXPECT_EQ(first.find(NodeId{2})->second, proven(NodeId{2}, 3, TargetReceipt::Word::delivered));

    target.report({1, Outcome::done});
    const auto second = unicasts_of(target);
    ASSERT_EQ(second.count(NodeId{1}), second.size());
    EXPECT_EQ(second.find(NodeId{1})->second, proven(NodeId{1}, 1, TargetReceipt::Word::done));
}

TEST(Receipts, WithNoRouteTheyAreFlooded) {
    Target target;
    target.deliver(sent_to({gate}));
    const auto notice =
        target.writer->take_notice(target.now + 1s, [](NodeId, const TargetReceipt&) { return false; });
    EXPECT_EQ(receipt_in(notice.value(), 1), delivered);
}

TEST(Receipts, AFloodWaitsWhileFloodsArePastTheirShareButAUnicastDoesNot) {
    Target target;
    FloodPace pace;
    while (pace.excess(target.now) < 10s) {
        pace.count_flood(target.now);
    }
    target.deliver(sent_to({gate}));
    target.report({1, Outcome::failed, "iced"});
    int unicasts = 0;
    const auto take = [&] {
        target.now = target.writer->next_deadline().value();
        return target.writer->take_notice(
            target.now, [&](NodeId, const TargetReceipt&) { return ++unicasts > 0; }, nullptr, pace);
    };
    EXPECT_FALSE(take());
    EXPECT_EQ(unicasts, 1);
    EXPECT_EQ(reason_for(read_receipt_notice(take().value()).value(), 1), "iced");
    EXPECT_GE(target.now, Instant{10s});
}

TEST(Receipts, ARequestBringsAnOldOutcomeBackByFloodUnlessTheConsoleOrTheMeshHasIt) {
    Target target;
    for (LogIndex index = 1; index <= 160; ++index) {
        target.deliver(sent_to({gate}));
        target.report({index, Outcome::done});
    }
    target.deliver(sent_to({gate}));
    unicasts_of(target);
    target.log.sync();
    target.boot();

    target.writer->hear_request(target.now, sender, {{NodeId{8}, 2}, {gate, 161, true}, {gate, 162}}, {});
    ReceiptSheet flooded{.through = 2, .outcomes = {{2, Outcome::done}}};
    flooded.macs[sender] = mac_of(sender, key_with(sender), target.log.log->entry(2).value().hash, flooded);
    target.writer->hear_request(target.now, sender, {{gate, 2}}, flooded);
    EXPECT_FALSE(target.writer->next_deadline());
    target.writer->hear_request(target.now, sender, {{gate, 2, true}}, {});
    const auto notice =
        target.writer->take_notice(target.now, [](NodeId, const TargetReceipt&) { return true; });
    EXPECT_EQ(receipt_in(notice.value(), 2), done);
}

TEST(Receipts, AReceiptThatOutrunsTheConsolesOwnLogWaitsThereForItsEntry) {
    LogRig console;
    LogRig same;
    same.append(sent_to({gate, NodeId{8}}));
    ReceiptInbox inbox = inbox_at(sender);
    for (std::size_t stale = 0; stale < ReceiptInbox::waiting_max; ++stale) {
        inbox.add({.index = 1, .place = 2});
    }
    TargetReceipt receipt{1, 1, TargetReceipt::Word::failed, installation};
    receipt.mac = mac_of(key_with(sender), same.log->tip().hash, receipt);
    inbox.add(receipt);
    EXPECT_TRUE(inbox.take(*console.log).empty());

    console.append(sent_to({gate, NodeId{8}}));
    console.sync();
    const auto sheets = inbox.take(*console.log);
    ASSERT_EQ(sheets.size(), 1U);
    const auto& [target, sheet] = sheets.front();
    EXPECT_EQ(std::tuple(target, sheet.installation), std::tuple(NodeId{8}, installation));
    EXPECT_EQ(receipt_for(sheet, 1), failed);
    EXPECT_EQ(receipt_for(sheet, 2), unknown);
    EXPECT_TRUE(inbox.take(*console.log).empty());
}

TEST(Receipts, AChangeToAnyPartOfAUnicastVoidsIt) {
    Target target;
    target.state = {"closed", 500};
    target.deliver(sent_to({gate, NodeId{8}}));
    target.deliver(sent_to({gate, NodeId{8}}));
    target.report({1, Outcome::failed});
    const TargetReceipt sound = unicasts_of(target).begin()->second;
    std::vector<TargetReceipt> changed(6, sound);
    changed[0].index = 2;
    changed[1].place = 1;
    changed[2].word = TargetReceipt::Word::done;
    changed[3].installation = {};
    changed[4].state.rest = "t";
    ++changed[5].state.delay;
    ReceiptInbox inbox = inbox_at(sender);
    for (const TargetReceipt& receipt : changed) {
        inbox.add(receipt);
    }
    EXPECT_TRUE(inbox.take(*target.log.log).empty());
    inbox.add(sound);
    EXPECT_EQ(inbox.take(*target.log.log).size(), 1U);
}

TEST(Receipts, AChangeToAnyPartOfASheetVoidsIt) {
    Target target;
    target.deliver(sent_to({gate}));
    target.report({1, Outcome::failed, "iced"});
    const ReceiptSheet sound = read_receipt_notice(target.notices().at(0)).value();
    target.deliver(sent_to({gate}));
    std::vector<ReceiptSheet> changed(6, sound);
    changed[0].through = 2;
    changed[1].first = 2;
    changed[2].outcomes = {{1, Outcome::done}};
    changed[3].outcomes[0].reason = "fine";
    changed[4].installation = {};
    changed[5].state.value().text = "closed";
    ReceiptInbox inbox = inbox_at(sender);
    for (const ReceiptSheet& sheet : changed) {
        inbox.add(gate, sheet);
    }
    EXPECT_TRUE(inbox.take(*target.log.log).empty());
    inbox.add(gate, sound);
    EXPECT_EQ(inbox.take(*target.log.log).size(), 1U);
}

TEST(Receipts, AnotherConsoleThatAsksGetsItsOwnProofAndLaterTheOutcome) {
    constexpr NodeId second{2};
    Target target;
    target.deliver(sent_to({gate}));
    ReceiptInbox inbox = inbox_at(second);
    ReceiptSheet flooded;
    const auto learnt = [&] {
        inbox.add(gate, flooded = read_receipt_notice(target.notices().at(0)).value());
        const auto proven = inbox.take(*target.log.log);
        return proven.empty() ? unknown : receipt_for(proven[0].second, 1);
    };
    EXPECT_EQ(learnt(), unknown);
    target.writer->hear_request(target.now, second, {{gate, 1}}, flooded);
    EXPECT_EQ(learnt(), delivered);
    target.now += 5min;
    target.report({1, Outcome::done});
    EXPECT_EQ(learnt(), done);
}

TEST(Receipts, AnOutcomeBringsTheStateWhateverItSharesWithTheCommand) {
    for (const std::string text :
         {"", "clos", "close", "closed", "ferm\u00e9", "the longest state that can go out"}) {
        Target target;
        target.state = {text.substr(0, 32), 500};
        target.deliver(sent_to({gate}));
        target.report({1, Outcome::done});
        BitWriter out;
        const TargetReceipt sent = unicasts_of(target).begin()->second;
        code_statement(out, sent);
        BitReader in{out.bytes()};
        TargetReceipt heard{.index = sent.index, .mac = sent.mac};
        code_statement(in, heard);
        ReceiptInbox inbox = inbox_at(sender);
        inbox.add(heard);
        const DatedState told = inbox.take(*target.log.log).at(0).second.state.value();
        EXPECT_EQ(told.text, target.state.text);
        EXPECT_EQ(told.at, text.empty() ? 10 : 506);
    }
}

TEST(Receipts, AUnitAnswersOnlyWhileTheRosterHasIt) {
    Target target;
    target.is_holder = false;
    target.deliver(sent_to({gate}));
    EXPECT_TRUE(unicasts_of(target).empty());
    target.is_holder = true;
    target.writer->on_log_changed(target.now);
    EXPECT_EQ(unicasts_of(target).size(), 1U);
}

// The seconds at which a console with these receipts open asks, within an hour.
std::vector<std::int64_t> asking_times(const ReceiptRequest& open, std::set<LogIndex>& asked_for,
                                       LogIndex tip = 1000) {
    ReceiptRequests requests;
    std::ignore = requests.look({}, {}, tip);
    std::vector<std::int64_t> times;
    for (requests.watch({}); requests.next_deadline() && *requests.next_deadline() < Instant{1h};) {
        const Instant now = *requests.next_deadline();
        const ReceiptRequest request = requests.look(now, open, tip);
        EXPECT_LE(request.size(), request_receipts_max);
        for (const OpenReceipt& receipt : request) {
            asked_for.insert(receipt.index);
        }
        if (!request.empty()) {
            times.push_back(now.time_since_epoch() / 1s);
        }
    }
    return times;
}

TEST(ReceiptRequests, AConsoleAsksLateThenEverMoreRarelyButNeverStops) {
    std::set<LogIndex> asked_for;
    EXPECT_TRUE(asking_times({}, asked_for).empty());
    EXPECT_EQ(asking_times({{gate, 1}}, asked_for),
              (std::vector<std::int64_t>{22, 82, 202, 442, 922, 1882, 2842}));
    EXPECT_EQ(asking_times({{gate, 1, true}}, asked_for).at(0), 62);
}

TEST(ReceiptRequests, InAQuietMeshAConsoleAsksSoonerButNoMoreOften) {
    std::set<LogIndex> asked_for;
    EXPECT_EQ(asking_times({{gate, 1}}, asked_for, 10),
              (std::vector<std::int64_t>{7, 67, 187, 427, 907, 1867, 2827}));
}

TEST(ReceiptRequests, AConsoleThatHasJustBootedAsksAtOnceAndAgainSoonIfThatHelped) {
    ReceiptRequests requests;
    const ReceiptRequest open{{gate, 1, true}, {gate, 2}};
    EXPECT_EQ(requests.look(Instant{5s}, open, 1000), open);
    EXPECT_TRUE(requests.look(Instant{25s}, open, 1000).empty());
    EXPECT_EQ(requests.look(Instant{30s}, {open[1]}, 1000), ReceiptRequest{open[1]});
}

TEST(ReceiptRequests, AReceiptThatStaysOpenDelaysNoOther) {
    for (const OpenReceipt& stale : {OpenReceipt{gate, 1, true}, OpenReceipt{NodeId{8}, 1}}) {
        ReceiptRequests requests;
        Instant now;
        for (; now < Instant{20min}; now += 2500ms) {
            std::ignore = requests.look(now, {stale}, 1000);
        }
        const ReceiptRequest open{stale, {gate, 2}};
        EXPECT_TRUE(requests.look(now, open, 1000).empty());
        EXPECT_EQ(requests.look(now + 20s, open, 1000), open);
    }
}

TEST(ReceiptRequests, OnceOtherTargetsHaveReportedAMissingOutcomeIsAskedForSoon) {
    ReceiptRequests requests;
    const ReceiptRequest last{{gate, 1, true}};
    std::ignore = requests.look({}, {}, 1);
    EXPECT_TRUE(requests.look(Instant{5s}, {last[0], {NodeId{8}, 1, true}}, 1).empty());
    EXPECT_TRUE(requests.look(Instant{30s}, last, 1).empty());
    EXPECT_EQ(requests.look(Instant{35s}, last, 1), last);
}

TEST(ReceiptRequests, CommandsToADeadTargetCostOneFloodAMinute) {
    ReceiptRequests requests;
    ReceiptRequest open;
    int floods = 0;
    for (Instant now; now < Instant{10min}; now += 2500ms) {
        open.push_back({gate, open.size() + 1});
        floods += requests.look(now, open, 1000).empty() ? 0 : 1;
    }
    EXPECT_EQ(floods, 10);
}

TEST(ReceiptRequests, AfterAFireAllConsolesShareOneRationUnlessTheirRequestsAreAnswered) {
    for (const bool are_answered : {false, true}) {
        std::vector<ReceiptRequests> consoles(12);
        std::set<const ReceiptRequests*> askers;
        ReceiptRequest open;
        int floods = 0;
        for (Instant now; now < Instant{2min}; now += 2500ms) {
            open.push_back({static_cast<NodeId>(100 + open.size()), open.size() + 1});
            for (ReceiptRequests& console : consoles) {
                if (console.look(now, open, 1000).empty()) {
                    continue;
                }
                ++floods;
                askers.insert(&console);
                for (ReceiptRequests& other : consoles) {
                    if (&other != &console) {
                        other.count_request(now);
                    }
                    if (are_answered) {
                        other.count_answer(now);
                    }
                }
            }
        }
        EXPECT_EQ(floods > 10, are_answered) << floods;
        EXPECT_GE(askers.size(), are_answered ? 12U : 7U) << "none takes every turn";
    }
}

TEST(ReceiptRequests, MoreThanOneRequestHoldsTakeTurns) {
    ReceiptRequest open;
    for (LogIndex index = 1; index <= 3 * request_receipts_max; ++index) {
        open.push_back({gate, index});
    }
    std::set<LogIndex> asked_for;
    asking_times(open, asked_for);
    EXPECT_EQ(asked_for.size(), open.size());
}

TEST(ReceiptRequests, OutcomesThatNobodyReportsDoNotCrowdOutAnUnknownReceipt) {
    ReceiptRequest open{{NodeId{1}, 1}};
    for (std::uint16_t id = 2; id <= 300; ++id) {
        open.push_back({NodeId{id}, 1, true});
    }
    ReceiptRequests requests;
    int late_requests = 0;
    for (Instant now; now < Instant{1h}; now += 2500ms) {
        if (const ReceiptRequest request = requests.look(now, open, 1);
            !request.empty() && now > Instant{10min}) {
            ++late_requests;
            EXPECT_EQ(request.size(), request_receipts_max);
            EXPECT_EQ(std::ranges::count(request, open[0]), 1);
        }
    }
    EXPECT_GE(late_requests, 3);
}

TEST(ReceiptRequests, OutcomesThatWereNeverAskedForDoNotCrowdOutAnUnknownReceipt) {
    ReceiptRequest open{{NodeId{1}, 1}};
    for (std::uint16_t id = 2; id <= 600; ++id) {
        open.push_back({NodeId{id}, 1, true});
    }
    ReceiptRequests requests;
    for (Instant now; now < Instant{5min}; now += 1min) {
        EXPECT_EQ(std::ranges::count(requests.look(now, open, 1), open[0]), 1);
    }
}

TEST(ReceiptRequests, ANewOneReplacesTheLastAtEveryNodeThoughTheLogHasNotGrown) {
    GossipStore at_console;
    GossipStore at_relay;
    ReceiptBoard console{at_console};
    ReceiptBoard relay{at_relay};
    for (LogIndex index = 2 * receipt_versions_per_index; index > 0; --index) {
        const ReceiptRequest request{{gate, index, true}, {NodeId{65535}, 1}};
        console.post_request(NodeId{1}, request);
        EXPECT_EQ(relay.offer_request(at_console.notices().begin()->second), request);
    }
    EXPECT_EQ(at_relay.notices().size(), 1U);
}

RC_GTEST_PROP(ReceiptsProperty, GossipStoresAgreeWhateverOrderTheyHearIn, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    const LogIndex tip = receipt_lifetime_entries + random.below(2 * receipt_lifetime_entries);
    std::vector<Notice> notices;
    for (std::uint64_t left = random.below(4 * receipt_notices_max); left > 0; --left) {
        const std::uint64_t version = random.below(tip * receipt_versions_per_index);
        notices.push_back(receipt_notice(static_cast<NodeId>(1 + random.below(600)), version, {}));
    }
    GossipStore early;
    GossipStore late;
    ReceiptBoard early_board{early};
    ReceiptBoard late_board{late};
    early_board.retire_outdated(tip);
    for (std::size_t at = 0; at < notices.size(); ++at) {
        early_board.offer(notices[at]);
        late_board.offer(notices[notices.size() - 1 - at]);
    }
    late_board.retire_outdated(tip);
    RC_ASSERT(early.notices() == late.notices());
    RC_ASSERT(early.notices().size() <= receipt_notices_max);
}

}  // namespace
}  // namespace emberline
