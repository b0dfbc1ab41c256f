// Crews give commands, run plans and call them off, through consoles that are late and to units that are cut
// off, restarted and swapped. The properties know only when each command was meant, and what the hardware
// did.
#include <fmt/format.h>

#include "cli/act/unit_rig.h"
#include "core/base/random.h"
#include "core/service/command/standing.h"

namespace emberline::act {
namespace {

constexpr int end_s = 120;
constexpr int never_s = 1'000'000;
constexpr int program_s = 40;
constexpr Stamp ticks_per_s = 100;

enum class Verb : std::uint8_t { safe, unsafe, call_off, typo };

struct Given {
    Verb verb{};
    int meant_s = 0;
    int logged_s = 0;
    int start_s = 0;
    int run = 0;  // 0 by hand
    bool is_urgent = false;
    bool is_dead = false;  // on arrival

    LogIndex index = 0;
    bool is_beaten = false;
    int got_s = never_s;

    [[nodiscard]] int due_s() const { return logged_s + start_s; }
    [[nodiscard]] bool is(Verb wanted) const { return verb == wanted && !is_dead; }
    [[nodiscard]] Entry entry() const {
        const Stamp meant = static_cast<Stamp>(meant_s) * ticks_per_s;
        return {.index = index, .span = Span{meant, meant}, .urgent = is_urgent};
    }
};

struct Plot {
    enum class Unit : std::uint8_t { gate, latching_siren, lasting_siren } unit{};
    std::vector<Given> commands;  // in the log's order
    int cut_from_s = never_s;
    int cut_until_s = never_s;
    int restart_s = never_s;
    int reboot_s = never_s;
    int swap_s = never_s;
};

Plot draw(Seed seed) {
    Random random{seed};
    const auto below = [&](int limit) {
        return static_cast<int>(random.below(static_cast<unsigned>(limit)));
    };
    Plot plot{.unit = static_cast<Plot::Unit>(std::max(below(4) - 1, 0))};
    int runs = 0;
    for (int now_s = 1, left = 3 + below(7); left > 0; --left) {
        now_s += 1 + below(7);
        Given one{.verb = random.chance(0.5) ? Verb::safe : Verb::unsafe,
                  .meant_s = now_s,
                  .logged_s = now_s + (random.chance(0.3) ? below(13) : 0),
                  .start_s = std::array{0, 0, 0, 6, 14, 30}.at(random.below(6))};
        if (const int sort = below(10); sort < 4) {
            one.run = ++runs;
        } else if (sort < 6 && runs > 0) {
            one = {Verb::call_off, one.meant_s, one.logged_s, 0, 1 + below(runs), true};
        } else {
            one.is_urgent = random.chance(0.3);
            one.is_dead = random.chance(0.15);
            one.verb = random.chance(0.15) ? Verb::typo : one.verb;
            one.start_s = one.verb == Verb::typo ? 0 : one.start_s;
        }
        plot.commands.push_back(one);
    }
    std::ranges::stable_sort(plot.commands, {}, &Given::logged_s);
    if (random.chance(0.4)) {
        plot.cut_from_s = below(40);
        plot.cut_until_s = plot.cut_from_s + 3 + below(20);
    }
    if (plot.unit != Plot::Unit::lasting_siren) {
        plot.restart_s = random.chance(0.3) ? below(60) : never_s;
        plot.reboot_s = random.chance(0.2) ? below(60) : never_s;
        plot.swap_s = random.chance(0.2) ? below(60) : never_s;
    }
    return plot;
}

class World {
public:
    explicit World(Plot plot)
        : plot_(std::move(plot)),
          log_(plot_.commands),
          is_gate_(plot_.unit == Plot::Unit::gate),
          unit_(is_gate_ ? gate_topic() : siren_topic()) {
        judge();
        unit_.status["stamp_s"] = 1.0 / ticks_per_s;
        unit_.before = [this](const std::string& event) {
            if (event == "run") {
                note_move(log_.at(unit_.moved.back() - 1), unit_.moves.back());
            }
        };
        unit_.keeps_moving = [this] { return keeps_sounding(); };
        while (now_s_ < end_s) {
            for (int step = 0; step < 4; ++step) {
                unit_.step();
            }
            pass_a_second();
        }
    }

    void check() const {
        for (const Given& one : log_) {
            SCOPED_TRACE(fmt::format("entry {}", one.index));
            check_report(one);
            check_in_time(one);
            if (is_gate_ && one.is(Verb::safe) && binds(one, never_s)) {
                EXPECT_TRUE(state_ == "close" ||
                            std::ranges::any_of(log_,
                                                [&](const Given& other) {
                                                    return other.verb == Verb::unsafe &&
                                                           other.meant_s > one.meant_s && !other.is_beaten &&
                                                           (moved_s(other) < never_s || is_former(other));
                                                }))
                    << "the gate stays open";
            }
        }
        check_wanted();
    }

    [[nodiscard]] std::string story() const {
        std::string story = fmt::format("unit {}, cut {} to {}, restart {}, reboot {}, swap {}\n",
                                        fmt::underlying(plot_.unit), plot_.cut_from_s, plot_.cut_until_s,
                                        plot_.restart_s, plot_.reboot_s, plot_.swap_s);
        for (const Given& one : log_) {
            story += fmt::format("{}: meant {}, logged {}, moved {}: {}{}{}\n", one.index, one.meant_s,
                                 one.logged_s, moved_s(one), text_of(one), one.is_dead ? ", dead" : "",
                                 one.is_beaten ? ", superseded" : "");
        }
        return story + fmt::to_string(fmt::join(unit_.reports, "; "));
    }

private:
    // The core's rule.
    void judge() {
        for (LogIndex index = 0; Given & one : log_) {
            one.index = ++index;
            one.is_beaten = std::ranges::any_of(std::span{log_}.first(index - 1), [&](const Given& stood) {
                return !stood.is_beaten && (stood.verb != Verb::call_off || stood.run == one.run) &&
                       !may_follow(one.entry(), stood.entry());
            });
        }
    }

    [[nodiscard]] std::string text_of(const Given& one) const {
        const std::array<std::string, 4> actions{unit_.topic.safe, unit_.topic.actions.front(), "call-off",
                                                 "clsoe"};
        return fmt::format("{} {}{}{}", unit_.topic.name, actions.at(fmt::underlying(one.verb)),
                           one.start_s > 0 ? fmt::format(" *={}", one.start_s) : "",
                           one.run > 0 ? fmt::format(": run {} step 1", one.run) : "");
    }

    void deliver(Given& one) {
        one.got_s = now_s_;
        const Stamp meant = one.entry().span.value().end;
        Json fields{{"stamp", static_cast<Stamp>(one.logged_s) * ticks_per_s},
                    {"span", {{"start", meant}, {"end", meant}}},
                    {"urgent", one.is_urgent},
                    {"before_installation", is_former(one) && now_s_ >= plot_.swap_s},
                    {"expiry", one.is_dead ? "expired" : "live"}};
        if (one.is_beaten) {
            fields.update({{"verdict", "superseded"}, {"superseded_at", {4}}});
            if (one.verb != Verb::unsafe) {
                fields["counts_if_safe"] = true;
            }
        }
        unit_.add(text_of(one), fields);
    }

    [[nodiscard]] bool is_cut(int time_s) const {
        return time_s >= plot_.cut_from_s && time_s < plot_.cut_until_s;
    }
    [[nodiscard]] bool is_former(const Given& one) const {
        return plot_.swap_s < never_s && one.logged_s < plot_.swap_s;
    }

    void pass_a_second() {
        check_horn();
        unit_.now_s = ++now_s_;
        if (now_s_ == plot_.swap_s) {
            unit_.swap();
            unit_.reports.clear();
            state_.clear();
        } else if (now_s_ == plot_.reboot_s) {
            unit_.reboot();
            if (!is_gate_) {
                state_.clear();
                ran_out_s_ = now_s_;
            }
        } else if (now_s_ == plot_.restart_s) {
            unit_.restart();
        }
        unit_.status["cut_off"] = is_cut(now_s_);
        // A new unit reads nothing until it has heard the mesh.
        const bool is_new = now_s_ >= plot_.swap_s && is_cut(plot_.swap_s) && is_cut(now_s_);
        unit_.status["caught_up"] = !is_new;
        for (Given& one : log_) {
            if (one.got_s == never_s && one.logged_s <= now_s_ && !is_cut(now_s_)) {
                deliver(one);
            }
            if (one.got_s < never_s) {
                unit_.log.at(one.index - 1)
                    .update({{"since_stamp_s", now_s_ - one.logged_s},
                             {"age_min_s", now_s_ - one.meant_s},
                             {"age_max_s", now_s_ - one.meant_s}});
            }
        }
    }

    bool keeps_sounding() {
        if (plot_.unit != Plot::Unit::lasting_siren || state_ != "sound") {
            return false;
        }
        if (++polls_ % 4 == 0) {
            pass_a_second();
        }
        if (now_s_ >= played_s_ + program_s) {
            state_.clear();
            ran_out_s_ = std::min(ran_out_s_, now_s_);
        }
        return !state_.empty();
    }

    [[nodiscard]] int moved_s(const Given& one) const {
        return moved_s_.contains(one.index) ? moved_s_.at(one.index) : never_s;
    }
    [[nodiscard]] bool is_done(const Given& one) const {
        return unit_.log.at(one.index - 1).value("reported", "") == "done";
    }
    // When the unit got its call-off, or that was logged.
    [[nodiscard]] int called_off_s(const Given& one, int Given::*when = &Given::got_s) const {
        int first_s = never_s;
        for (const Given& other : log_) {
            first_s = other.verb == Verb::call_off && other.run == one.run ? std::min(first_s, other.*when)
                                                                           : first_s;
        }
        return first_s;
    }
    // The unit has it, it is due, and no call-off came before it was carried out.
    [[nodiscard]] bool binds(const Given& one, int time_s) const {
        const int off_s = called_off_s(one, &Given::logged_s);
        return one.got_s <= time_s && one.due_s() <= time_s && (off_s == never_s || moved_s(one) < off_s);
    }
    [[nodiscard]] bool has_later_safe(const Given& one) const {
        return std::ranges::any_of(log_, [&](const Given& other) {
            return other.is(Verb::safe) && other.meant_s > one.meant_s && binds(other, now_s_);
        });
    }

    void note_move(const Given& one, const std::string& action) {
        SCOPED_TRACE(fmt::format("{} for entry {} at {} s", action, one.index, now_s_));
        const bool is_first = moved_s_.try_emplace(one.index, now_s_).second;
        state_ = action;
        played_s_ = now_s_;
        if (one.verb == Verb::call_off) {
            EXPECT_EQ(action, "stop");
            return;
        }
        // A new unit assumes that a timed safe command had reached the old one in time.
        const bool is_assumed =
            one.verb == Verb::safe && one.start_s > 0 && is_former(one) && now_s_ >= plot_.swap_s;
        EXPECT_TRUE((!one.is_dead || is_assumed) && one.verb != Verb::typo && now_s_ >= one.due_s());
        const bool was_due = is_former(one) && one.due_s() <= called_off_s(one, &Given::logged_s);
        EXPECT_TRUE(!is_first || called_off_s(one) > now_s_ || (one.verb == Verb::safe && was_due))
            << "it acts after its call-off";
        for (const Given& other : log_) {
            if (other.meant_s <= one.meant_s || other.verb != Verb::unsafe || other.is_beaten) {
                continue;
            }
            const bool is_in_doubt =
                is_former(other) && now_s_ >= plot_.swap_s && called_off_s(other) <= now_s_;
            EXPECT_FALSE(is_gate_ && !is_in_doubt && one.verb == Verb::safe && moved_s(other) < never_s)
                << "it closes after an open";
            EXPECT_FALSE(one.verb == Verb::unsafe && one.start_s > 0 && other.run == 0 && other.start_s > 0 &&
                         other.got_s < one.due_s())
                << "it starts at its old time";
        }
        if (one.verb == Verb::unsafe) {
            EXPECT_FALSE(one.is_beaten) << "its sender was told that it is superseded";
            EXPECT_FALSE(is_first && has_later_safe(one)) << "it undoes a later safe action";
        }
    }

    void check_horn() const {
        const auto is_wanted = [&](const Given& one) {
            const bool has_begun = moved_s(one) <= now_s_ || (one.got_s <= now_s_ && is_done(one));
            return one.is(Verb::unsafe) && has_begun && called_off_s(one) > now_s_ && !has_later_safe(one);
        };
        EXPECT_TRUE(state_ != "sound" || std::ranges::any_of(log_, is_wanted))
            << "it sounds on at " << now_s_;
        for (const Given& one : log_) {
            const auto may_end_it = [&](const Given& other) {
                return other.verb == Verb::safe && other.meant_s > one.meant_s && other.due_s() <= now_s_;
            };
            if (!is_gate_ && state_ != "sound" && is_wanted(one) && !is_former(one) && now_s_ < ran_out_s_) {
                EXPECT_TRUE(std::ranges::any_of(log_, may_end_it))
                    << one.index << " is silenced at " << now_s_;
            }
        }
    }

    void check_report(const Given& one) const {
        if (is_former(one) || (one.is_beaten && one.verb == Verb::unsafe)) {
            return;
        }
        EXPECT_TRUE(unit_.log.at(one.index - 1).contains("reported")) << "nobody is told";
        if (one.verb == Verb::call_off) {
            EXPECT_TRUE(is_done(one));
        } else if (plot_.unit != Plot::Unit::lasting_siren || one.verb != Verb::unsafe) {
            EXPECT_EQ(is_done(one), moved_s(one) < never_s);
        }
    }

    // An unsafe command that came in time is carried out, unless a later one or its own call-off has ended
    // it.
    void check_in_time(const Given& one) const {
        const int time_s = std::max(one.due_s(), one.got_s);
        if (!one.is(Verb::unsafe) || one.is_beaten || is_former(one) || called_off_s(one) < never_s ||
            (one.start_s > 0 && one.got_s > one.due_s()) || (is_gate_ && is_cut(time_s))) {
            return;
        }
        const auto ends_it = [&](const Given& other) {
            const bool is_spared = other.verb == Verb::call_off ||
                                   (!is_gate_ && other.verb == Verb::unsafe && other.run > 0) ||
                                   called_off_s(other) <= std::max(other.due_s(), other.got_s);
            const bool is_timed_anew = other.run == 0 && other.verb != Verb::safe && one.start_s > 0;
            return other.meant_s > one.meant_s && !is_spared &&
                   (other.due_s() <= time_s + 2 || is_timed_anew || other.is_dead);
        };
        EXPECT_TRUE(is_done(one) || std::ranges::any_of(log_, ends_it)) << "it is lost";
    }

    // A reader that knows the reports wants what the gate last did, or sees a failure.
    void check_wanted() const {
        if (!is_gate_ || state_.empty()) {
            return;
        }
        std::vector<Directive> commands;
        for (const Given& one : log_) {
            const std::string text = text_of(one);
            const std::string report = unit_.log.at(one.index - 1).value("reported", "");
            const Worth worth = report == "done" ? Worth::done : Worth::bad;
            commands.push_back(
                {.given = one.entry(),
                 .kind = usual_kind_of(read_instruction(Bytes{text.begin(), text.end()}, "gate")),
                 .remark = remark_in(text),
                 .is_superseded = one.is_beaten,
                 .stamped_s = static_cast<double>(one.logged_s),
                 .start_s = one.start_s > 0 ? std::optional<double>{one.start_s} : std::nullopt,
                 .worth = report.empty() ? Worth::no_record : worth});
        }
        const Given& wanted = log_.at(fold(commands, false).wanted.value());
        const Given& last = log_.at(unit_.moved.back() - 1);
        EXPECT_TRUE(wanted.verb == last.verb || (!is_done(wanted) && wanted.meant_s > last.meant_s &&
                                                 (called_off_s(wanted) == never_s || is_former(wanted))))
            << "a table wants " << wanted.index;
    }

    Plot plot_;
    std::vector<Given>& log_;
    bool is_gate_;
    UnitRig unit_;
    int now_s_ = 0;
    std::string state_;  // of the hardware. Empty for any at a gate, and for silence
    std::map<LogIndex, int> moved_s_;
    int played_s_ = 0;
    int ran_out_s_ = never_s;
    int polls_ = 0;
};

class CrewsModel : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CrewsModel, AUnitDoesWhatItsCommandsComeTo) {
    constexpr std::uint64_t seeds = 50;
    for (std::uint64_t seed = GetParam() * seeds; seed < (GetParam() + 1) * seeds; ++seed) {
        const World world{draw(Seed{seed})};
        world.check();
        ASSERT_FALSE(HasFailure()) << "seed " << seed << ": " << world.story();
    }
}

INSTANTIATE_TEST_SUITE_P(Act, CrewsModel, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace emberline::act
