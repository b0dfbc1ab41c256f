// Plays a few commands through cuts, void stamps and restarts, and judges by true time which of them the
// console has sent past their expiry.
#include <gtest/gtest.h>

#include "core/support/console_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;

constexpr Duration unnamed_expiry = 4s;

struct Planned {
    Instant given;
    Instant start;
    Instant end;
    Instant taken;
    Submission submission;
    Ticket ticket = 0;
    Instant settled = Instant::max();
    Instant stamped;
    bool has_time_left = false;  // by its entry
    bool is_sent = false;
    bool spans_a_boot = false;  // no clock ran from its start to its arrival
};

class Play {
public:
    explicit Play(Seed seed) : random_(seed) {
        for (std::uint64_t count = 2 + random_.below(4); count > 0; --count) {
            plan_.push_back(draw());
        }
        std::ranges::stable_sort(plan_, {}, &Planned::taken);
        rig_.admit();
        for (; rig_.now < Instant{90s}; rig_.now += 1s) {
            rig_.source.stamp += 1s / stamp_tick;
            take_commands();
            let_the_mesh_act();
            note_endings();
        }
    }

    // In words; empty if there is none.
    [[nodiscard]] std::string fault() const {
        for (const Planned& one : plan_) {
            const Submission& own = one.submission;
            bool may_cross = false;
            for (const Planned& other : plan_) {
                if (&other == &one ||
                    std::ranges::find_first_of(own.targets, other.submission.targets) == own.targets.end()) {
                    continue;
                }
                may_cross = may_cross || ((own.urgent || may_be_late(other)) && other.settled >= one.taken &&
                                          (other.start <= one.taken || other.spans_a_boot));
                if (std::string words = fault_of_pair(one, other); !words.empty()) {
                    return words;
                }
            }
            if (std::string words = fault_of_expiry(one, may_cross); !words.empty()) {
                return words;
            }
        }
        return "";
    }

private:
    // It is urgent, or may follow an urgent one.
    [[nodiscard]] bool may_be_late(const Planned& one) const {
        return one.submission.expiry && std::ranges::any_of(plan_, [&](const Planned& other) {
                   return other.submission.urgent && other.submission.expiry &&
                          (other.start <= one.taken || other.spans_a_boot);
               });
    }

    static bool is_obeyed_late(const Planned& one) {
        return one.has_time_left && one.submission.expiry &&
               one.stamped >= one.start + *one.submission.expiry;
    }

    [[nodiscard]] std::string fault_of_pair(const Planned& later, const Planned& older) const {
        if (older.given >= later.given ||
            std::max(later.taken, older.taken) >= std::min(later.settled, older.settled)) {
            return "";
        }
        if (!later.submission.urgent) {
            // An urgent command that has yet to come may be the only reason for the older one to be late.
            const bool were_all_here = plan_.back().taken < later.settled;
            return were_all_here && !later.is_sent && is_obeyed_late(older) &&
                           later.settled >= older.start + *older.submission.expiry
                       ? "a command is obeyed past its expiry, and the one after it is dropped"
                       : "";
        }
        if (!later.is_sent && older.has_time_left) {
            return "an older command goes out, and the urgent one after it is dropped";
        }
        if (later.has_time_left && !older.is_sent && !older.submission.giver.value().is_token) {
            return "an older command with no token is dropped, so its retry would undo the urgent one";
        }
        return "";
    }

    static std::string fault_of_expiry(const Planned& one, bool may_cross) {
        const Submission& own = one.submission;
        const bool is_late = one.is_sent && own.expiry && one.stamped + 1s > one.start + *own.expiry;
        if (is_late && one.stamped >= one.start + *own.expiry && one.has_time_left && !may_cross) {
            return "a command is sent past its expiry, to be obeyed, for no reason";
        }
        if (one.is_sent && !one.has_time_left && own.giver.value().is_token &&
            !(own.expiry_travels && is_late)) {
            return "a command reads expired, though no expiry that it named has passed";
        }
        return "";
    }

    template <typename Value>
    Value one_of(std::initializer_list<Value> values) {
        return std::data(values)[random_.below(values.size())];
    }

    Planned draw() {
        Planned next{Instant{std::chrono::seconds{2 + random_.below(12)}}};
        next.start = next.given - one_of({0s, 0s, 2s});
        next.taken = next.given + one_of({0s, 0s, 0s, 1s, 6s});
        next.end = one_of({next.given, next.taken});
        const auto expiry = one_of<std::optional<Duration>>({{}, unnamed_expiry, unnamed_expiry, 9s, 60s});
        const auto number = static_cast<std::uint16_t>(plan_.size());
        next.submission = {
            .payload = bytes_of(std::to_string(number)),
            .retry_key = std::to_string(number),
            .expiry = expiry,
            .urgent = random_.chance(0.5),
            .targets = one_of<std::vector<NodeId>>({{NodeId{1}}, {NodeId{2}}, {NodeId{1}, NodeId{2}}}),
            .expiry_travels = expiry != unnamed_expiry,
            .first_try = true,
            .waited = next.taken - next.start,
            .least_wait = next.taken - next.end,
            .giver = Giver{number, 0, random_.chance(0.7)},
            .topic = "gate"};
        return next;
    }

    void take_commands() {
        rig_.queue().set_mesh_time(rig_.now, rig_.source.stamp);
        for (Planned& next : plan_) {
            if (next.taken == rig_.now) {
                next.ticket = rig_.submit(next.submission);
            }
        }
    }

    void let_the_mesh_act() {
        is_in_reach_ = rig_.now > Instant{40s} || is_in_reach_ != random_.chance(0.12);
        if (rig_.now < Instant{30s} && random_.chance(0.04)) {
            rig_.sync();
            rig_.boot();
            rig_.queue().set_mesh_time(rig_.now, rig_.source.stamp);
            is_admitted_ = false;
            for (Planned& each : plan_) {
                each.spans_a_boot = each.spans_a_boot || (each.start <= rig_.now && rig_.now < each.taken);
            }
        } else if (is_in_reach_ && stamped_ && random_.chance(0.6)) {
            settle_stamp(random_.chance(0.7));
        }
        if (is_in_reach_ && !stamped_ && !std::exchange(is_admitted_, true)) {
            rig_.admit(last_);
        }
        if (!stamped_ && rig_.queue().has_next() && random_.chance(0.6)) {
            if (const std::optional<Draft> draft = rig_.stamp()) {
                const StoredEntry entry{.stamp = rig_.source.stamp, .kind = draft->kind, .body = draft->body};
                stamped_ = {rig_.source, open_entry(1, entry), rig_.now};
            }
        }
    }

    void settle_stamp(bool counts) {
        const Stamped stamped = std::exchange(stamped_, std::nullopt).value();
        if (!counts) {
            rig_.queue().on_dropped(rig_.now);
            is_admitted_ = false;
            return;
        }
        last_ = stamped.id;
        rig_.queue().on_accepted(rig_.now, stamped.id.stamp);
        Planned& sent = *std::ranges::find(plan_, stamped.entry.payload,
                                           [](const Planned& each) { return each.submission.payload; });
        sent.is_sent = true;
        sent.stamped = stamped.at;
        sent.has_time_left = stamped.entry.expires_after_s != 0U;
    }

    void note_endings() {
        for (Planned& each : plan_) {
            if (each.ticket != 0 && is_settled(rig_.state(each.ticket))) {
                each.settled = std::min(each.settled, rig_.now);
            }
        }
    }

    struct Stamped {
        CommandId id;
        Entry entry;
        Instant at;
    };

    Random random_;
    ConsoleRig rig_;
    std::vector<Planned> plan_;
    bool is_in_reach_ = false;
    bool is_admitted_ = true;
    std::optional<Stamped> stamped_;
    std::optional<CommandId> last_;
};

TEST(GivingModel, ACommandStaysPastItsExpiryJustWhileItCrossesOneThatCounts) {
    for (std::uint64_t seed = 0; seed < 4000; ++seed) {
        ASSERT_EQ(Play{Seed{seed}}.fault(), "") << "seed " << seed;
    }
}

}  // namespace
}  // namespace emberline
