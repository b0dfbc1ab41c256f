#include "daemon/words/fold.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "daemon/words/position.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using enum Directive::Kind;

struct Log {
    Directive& add(Directive::Kind kind, int run = 0) {
        const LogIndex index = ++newest;
        const auto stamp = static_cast<Stamp>(index * 100);
        return commands.emplace_back(
            Directive{.given = {.index = index, .stamp = stamp, .span = Span{stamp, stamp}},
                      .kind = kind,
                      .remark = run > 0 ? fmt::format(": run {} step 1", run) : "",
                      .stamped_s = static_cast<double>(index),
                      .worth = Worth::no_record});
    }
    void add_timed(Directive::Kind kind, int run) {
        Directive& command = add(kind, run);
        command.start_s = 1e6;
        command.start = Start::early;
    }
    // The wanted one's index, or 0, and then those that wait.
    [[nodiscard]] std::vector<LogIndex> outcome(bool are_events = false) const {
        const Folded folded = fold(commands, are_events);
        std::vector<LogIndex> indexes{folded.wanted ? commands[*folded.wanted].given.index : 0};
        for (const std::size_t place : folded.waiting) {
            indexes.push_back(commands[place].given.index);
        }
        return indexes;
    }

    std::vector<Directive> commands;
    LogIndex newest = 0;
};

TEST(Fold, ACommandHoldsWhileLaterStepsWait) {
    Log log;
    log.add(safe);
    log.add_timed(unsafe, 7);
    log.add_timed(unsafe, 8);
    EXPECT_THAT(log.outcome(), ElementsAre(1, 2, 3));
    log.add(call_off, 8);
    EXPECT_THAT(log.outcome(), ElementsAre(1, 2));
}

TEST(Fold, ACallOffIsNeverWanted) {
    Log log;
    log.add(unsafe, 7);
    log.add(safe);
    log.add(call_off, 7);
    EXPECT_THAT(log.outcome(), ElementsAre(2));
}

TEST(Fold, ASirenWantsNoSoundThatIsCalledOff) {
    Log log;
    log.add(unsafe, 7);
    log.add(unsafe, 8);
    log.add(call_off, 8);
    EXPECT_THAT(log.outcome(true), ElementsAre(1));
    log.add(call_off, 7);
    EXPECT_THAT(log.outcome(true), ElementsAre(0));
}

TEST(Fold, AnUnknownStartIsNeverTakenForPast) {
    EXPECT_EQ(start_of(60, std::nullopt, 59), Start::unknown);
    EXPECT_EQ(start_of(60, std::nullopt, 60), Start::due);
    EXPECT_EQ(start_of(60, 59, 0), Start::early);
}

TEST(Fold, AGatesRecentCommandsComeToTheSameAsAll) {
    Random random{Seed{1}};
    Log all;
    Log recent;
    std::vector<int> waiting;
    for (int run = 1; run <= 600; ++run) {
        const Directive::Kind kind = random.chance(0.5) ? safe : unsafe;
        const bool is_timed = run % 200 > 100 || random.chance(0.3);
        const bool calls_off = random.chance(0.4) && !waiting.empty();
        for (Log* const log : {&all, &recent}) {
            if (calls_off) {
                log->add(call_off, waiting.back());
            } else if (is_timed) {
                log->add_timed(kind, run);
            } else {
                log->add(kind);
            }
        }
        if (calls_off) {
            waiting.pop_back();
        } else if (is_timed) {
            waiting.push_back(run);
        }
        keep_recent(recent.commands, false);
        ASSERT_EQ(recent.outcome(), all.outcome()) << run;
    }
    EXPECT_LT(recent.commands.size(), all.commands.size() / 3);
}

TEST(Position, InTroubleIsNeverLeftOutOfAState) {
    EXPECT_EQ(state_of({{"gate", "open by hand, motor unhooked"}, {"light", "off"}}), "gate open, light off");
    EXPECT_EQ(state_of({{"gate", "closed"}, {"light", "off"}, {"valve", "open"}}, {"valve"}),
              "valve open, gate closed");
    EXPECT_EQ(state_of({{"gate", std::string(32, 'x')}, {"light", "off"}}, {"gate"}),
              "gate " + std::string(27, 'x'));
}

}  // namespace
}  // namespace emberline
