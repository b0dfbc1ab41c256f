// Random commands and faults, against the rules of docs/operators/first-actuator.md.
#include <fmt/format.h>

#include "cli/act/unit_rig.h"
#include "cli/frame/command.h"
#include "core/base/random.h"

namespace emberline::act {
namespace {

enum class Sort : std::uint8_t { safe, unsafe, late, expired, stale, doubtful, foreign, count };
enum class Fault : std::uint8_t { none, restart, node_restart, boot, swap, freeze, pause, card, count };

struct Given {
    LogIndex index = 0;
    Sort sort{};
    int stamp_s = 0;
    int start_s = 0;
    bool is_done = false;
    bool is_refused = false;
    bool is_of_old_unit = false;  // which may have carried out
    bool came_in_time = false;    // a safe one, which has expired since
    int silenced_s = 0;           // a sound, by a boot
};

// It knows nothing of cursors, files or waits.
Given* wanted(std::vector<Given>& log, int now_s, bool once) {
    bool bars_unsafe = false;
    bool bars_safe = false;
    int silenced_s = 0;
    int calling_off_s = std::numeric_limits<int>::max();
    for (std::size_t place = log.size(); place-- > 0;) {
        Given* const one = &log[place];
        const int due_s = one->stamp_s + one->start_s;
        if (one->sort == Sort::foreign || (one->sort == Sort::safe && due_s > now_s)) {
            continue;
        }
        if (due_s < silenced_s) {
            continue;  // a later sound was going on then
        }
        if (one->silenced_s > 0 && one->is_done) {
            silenced_s = one->silenced_s;
            bars_unsafe = true;
            continue;
        }
        const bool is_called_off =
            std::exchange(calling_off_s, one->stamp_s) < due_s && one->sort != Sort::safe;
        if ((is_called_off && !one->is_done) || due_s > now_s) {
            continue;
        }
        if (!one->is_refused && (one->sort == Sort::safe ? one->is_done || !bars_safe : !bars_unsafe)) {
            return one;
        }
        if (one->is_done) {
            return nullptr;
        }
        bars_unsafe = true;
        bars_safe |= one->is_of_old_unit && (!once || one->sort == Sort::safe);  // no sound ends a stop
    }
    return nullptr;
}

class Trial {
public:
    Trial(const Topic& topic, Seed seed) : unit_(topic), random_(seed) {}

    // Commands come in even rounds, and start times in odd ones.
    void play(int round) {
        const int now_s = round * round_s;
        const auto fault = static_cast<Fault>(random_.below(fmt::underlying(Fault::count)));
        const bool starts = fault >= Fault::restart && fault <= Fault::swap;
        story += fmt::format("\n{} s, fault {}:", now_s, fmt::underlying(fault));
        for (auto count = round % 2 == 0 ? random_.below(4) : 0; count > 0; --count) {
            give(now_s, starts);
        }
        set_time(now_s);
        unit_.moved.clear();
        suffer(fault, now_s);
        for (const int after_s : {0, 1, 7, 13, 22, 28}) {
            set_time(now_s + after_s);
            unit_.status["pause"] =
                fault == Fault::pause && after_s > 0 && after_s < 13 ? Json("voters") : Json{};
            unit_.step();
        }
        check(wanted(log_, now_s, unit_.topic.once));
    }

    // The node gives up the end of its log, and every start time then passes.
    void lose_history(int round) {
        const std::size_t kept = random_.below(log_.size() + 1);
        story += fmt::format("\n{} are kept", kept);
        log_.resize(kept);
        unit_.log.resize(kept);
        unit_.status["delivered"] = unit_.status["newest_index"] = kept;
        unit_.moved.clear();
        const int end_s = (round + 4) * round_s;
        for (int now_s = round * round_s; now_s <= end_s; now_s += 25) {
            set_time(now_s);
            unit_.step();
        }
        for (const LogIndex index : unit_.moved) {
            const Given& one = log_.at(index - 1);
            EXPECT_TRUE(one.sort == Sort::safe || one.stamp_s + one.start_s >= round * round_s) << index;
            EXPECT_FALSE(unit_.topic.once && one.is_done) << index;
        }
        if (const Given* const want = wanted(log_, end_s, unit_.topic.once);
            want != nullptr && !unit_.topic.once) {
            EXPECT_TRUE(want->sort != Sort::safe || (!unit_.moves.empty() && unit_.moves.back() == "close"));
            EXPECT_TRUE(want->sort == Sort::safe || !want->is_done || unit_.moved.empty());
        }
    }

    std::string story;

private:
    static constexpr int round_s = 100;

    void set_time(int now_s) {
        unit_.now_s = now_s;
        for (const Given& one : log_) {
            const int since_s = now_s - one.stamp_s;
            const int age_s = since_s + (one.sort == Sort::late || one.sort == Sort::stale ? 80 : 0);
            unit_.log[one.index - 1].update(
                {{"since_stamp_s", since_s},
                 {"age_min_s", age_s},
                 {"catch_up", age_s > 10},
                 {"age_max_s", one.sort == Sort::stale ? Json{} : Json(age_s + 1)}});
        }
    }

    void give(int now_s, bool is_found) {
        const auto sort =
            static_cast<Sort>(random_.below(random_.chance(0.5) ? 2 : fmt::underlying(Sort::count)));
        Given one{.index = log_.size() + 1, .sort = sort, .stamp_s = now_s};
        one.is_refused = sort > Sort::late || (sort == Sort::late && (!is_found || unit_.topic.once));
        const bool is_safe = sort == Sort::safe || (sort >= Sort::doubtful && random_.chance(0.5));
        Json text{{"action", unit_.topic.actions.at(is_safe ? 1 : 0)}};
        Json fields{{"stamp", now_s}};
        if (sort <= Sort::unsafe && random_.chance(0.4)) {
            text["start_s"] = one.start_s = random_.chance(0.5) ? round_s : 3 * round_s;
        } else if (sort == Sort::safe && random_.chance(0.3)) {
            fields.update({{"expiry", "expired"}, {"came_in_time", one.came_in_time = true}});
        } else if (sort == Sort::doubtful && !unit_.topic.once && random_.chance(0.3)) {
            text["action"] = "shut";
        } else if (sort == Sort::expired || (sort == Sort::doubtful && is_safe && random_.chance(0.3))) {
            fields["expiry"] = "expired";
        } else if (sort == Sort::stale) {
            fields["waited_s"] = 80;
        } else if (sort == Sort::doubtful) {
            const bool is_proven = random_.chance(0.5);
            fields.update({{"verdict", is_proven ? "unknown" : "unproven"}, {"authenticated", is_proven}});
        } else if (sort == Sort::foreign) {
            text["topic"] = "pump";
            fields["zone"] = "west";
        }
        story += fmt::format(" {}={}/{}+{}", one.index, fmt::underlying(sort), is_safe, one.start_s);
        unit_.add(text.dump(), fields);
        log_.push_back(one);
    }

    void suffer(Fault fault, int now_s) {
        if (fault == Fault::restart) {
            unit_.restart();
        } else if (fault == Fault::node_restart) {
            unit_.restart_node();
        } else if (fault == Fault::boot) {
            unit_.reboot();
            for (Given& one : log_) {
                const bool sounds =
                    unit_.topic.once && one.sort != Sort::safe && one.is_done && one.silenced_s == 0;
                one.silenced_s = sounds ? now_s : one.silenced_s;
            }
            position_ = 0;
        } else if (fault == Fault::swap) {
            unit_.swap();
            position_ = 0;
            for (Given& one : log_) {
                const bool is_past = unit_.topic.once && one.stamp_s + one.start_s <= now_s;
                one.is_refused |= is_past || one.sort != Sort::safe;
                one.is_of_old_unit =
                    one.sort == Sort::safe ? is_past && !one.came_in_time : one.sort < Sort::doubtful;
                one.is_done = false;
                one.sort = one.came_in_time ? Sort::doubtful : one.sort;
                one.is_refused |= one.came_in_time;
            }
        } else if (fault == Fault::freeze) {
            unit_.is_silent = true;
            EXPECT_THROW(unit_.step(), CommandFailure);
            unit_.is_silent = false;
        } else if (fault == Fault::card && !unit_.topic.once) {
            unit_.can_save = !unit_.can_save;
        }
    }

    void check(Given* want) {
        const bool is_owed =
            want != nullptr && (unit_.topic.once ? !want->is_done : position_ != want->index);
        const bool may_repeat = want != nullptr && !unit_.can_save && !unit_.moved.empty();
        EXPECT_EQ(unit_.moved, is_owed || may_repeat ? std::vector{want->index} : std::vector<LogIndex>{});
        if (is_owed) {
            want->is_done = true;
            position_ = want->index;
        }
        for (const Given& one : log_) {
            const Json& entry = unit_.log[one.index - 1];
            const std::string report = entry.value("reported", "");
            EXPECT_EQ(report == "done", one.is_done) << one.index;
            if (one.stamp_s + one.start_s <= unit_.now_s && entry["before_installation"] == false) {
                EXPECT_EQ(report.empty(), one.sort == Sort::foreign) << one.index;
            }
        }
        if (!unit_.topic.once && (unit_.state != unknown_position || is_owed)) {
            EXPECT_EQ(unit_.state,
                      position_ == 0 || unit_.moves.empty() ? unknown_position : unit_.moves.back());
        }
    }

    UnitRig unit_;
    Random random_;
    std::vector<Given> log_;
    LogIndex position_ = 0;  // the command that the hardware has
};

TEST(ActModel, AUnitDoesWhatTheRulesWantWhateverItsBatchesAndFaults) {
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
        Trial trial{seed % 3 == 0 ? siren_topic() : gate_topic(), Seed{seed}};
        for (int round = 2; round < 16; ++round) {
            trial.play(round);
            ASSERT_FALSE(HasFailure()) << "seed " << seed << trial.story;
        }
        trial.lose_history(16);
        ASSERT_FALSE(HasFailure()) << "seed " << seed << trial.story;
    }
}

}  // namespace
}  // namespace emberline::act
