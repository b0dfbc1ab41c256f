// Nodes that only exchange hellos, on an air that loses frames but has no collisions.
#pragma once

#include <deque>
#include <functional>

#include "core/transport/mac/presence.h"
#include "core/wire/frame_head.h"

namespace emberline::testing {

using namespace std::chrono_literals;

inline constexpr Duration step = 100ms;
inline constexpr Duration settling = 100s;

struct Member {
    Neighbours neighbours;
    Presence presence;
    Hello said{};
    unsigned frames = 0;
    int hellos = 0;
    bool dead = false;
};

class Field {
public:
    using Hears = std::function<bool(int sender, int listener)>;

    Field(int count, Hears hears) : hears_(std::move(hears)) {
        for (int index = 0; index < count; ++index) {
            members.push_back(booted(index, std::nullopt));
        }
    }

    Member booted(int index, const std::optional<Hello>& kept) {
        Member member{{id_of(index), false}, {now, false, random_.split(), kept}};
        member.neighbours.remember(now, kept.value_or(Hello{}).links);
        return member;
    }

    // With a load in service, each step is a piece that every forwarder passes on.
    void run_for(Duration time, Load load = {}) {
        for (const Instant end = now + time; now < end; now += step) {
            for (int index = 0; index < std::ssize(members); ++index) {
                if (!members[index].dead) {
                    act(index, load);
                }
            }
        }
    }

    [[nodiscard]] std::vector<Schedule> schedules() const {
        std::vector<Schedule> schedules;
        for (const Member& member : members) {
            schedules.push_back(member.presence.schedule());
        }
        return schedules;
    }
    [[nodiscard]] bool forwards(int index) const { return members[index].presence.schedule().forwarder; }

    static NodeId id_of(int index) { return static_cast<NodeId>(index + 1); }

    Instant now;
    std::function<double(int listener)> loss = [](int) { return 0.3; };
    std::deque<Member> members;

private:
    void act(int index, Load load) {
        Member& member = members[index];
        member.presence.tend(now, member.neighbours, Membership{}, load);
        if (load.in_service) {
            member.neighbours.count_fragment();
        }
        if (now >= member.presence.hello_due()) {
            member.said = member.presence.say_hello(now, member.neighbours);
            ++member.hellos;
            send(index, true);
        } else if (load.in_service && forwards(index)) {
            send(index, false);
        } else if (member.presence.claims().served > 0 && random_.chance(0.5)) {
            send(index, false, std::countr_zero(one_of(claimed_slots, random_)));
        }
    }

    void send(int sender, bool is_hello, Slot slot = 0) {
        const unsigned counter = members[sender].frames++ % counter_span;
        for (int index = 0; index < std::ssize(members); ++index) {
            if (index == sender || !hears_(sender, index) || members[index].dead ||
                random_.chance(loss(index))) {
                continue;
            }
            Member& listener = members[index];
            const auto heard = listener.neighbours.hear(now, {.node = id_of(sender)}, counter, 30);
            listener.neighbours.note_slot(now, heard.index, slot);
            listener.presence.on_heard(now);
            if (is_hello) {
                listener.presence.hear_hello(listener.neighbours, heard.index, members[sender].said);
                listener.neighbours.hear_hello(heard.index, members[sender].said);
            }
        }
    }

    Hears hears_;
    Random random_{Seed{1}};
};

inline bool in_a_line(int sender, int listener) {
    return std::abs(sender - listener) == 1;
}

// Two at each post, so that either can stand in for the other.
inline bool in_a_ladder(int sender, int listener) {
    return std::abs(sender / 2 - listener / 2) <= 1;
}

inline bool in_a_yard(int /*sender*/, int /*listener*/) {
    return true;
}

}  // namespace emberline::testing
