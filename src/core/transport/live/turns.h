#pragma once

#include <optional>

#include "core/base/random.h"

namespace emberline {

// Admission shares the air by what each console has lately been seen to stamp. Among many that fails: most
// are between two stamps, so each takes the air for free, and all stamp at once. So once several contest the
// air, a console assumes that all do. It spaces its messages at random, at an even share of the pace, and
// takes more only while the backlog stays short. A lone sender is never in a contest.
class Turns {
public:
    Turns(Instant now, Seed seed);

    struct Air {
        int sources = 0;
        int rivals = 0;    // the others that have fragments under way
        int starters = 0;  // the others that have stamped in this epoch or the last
        float intake = 0;  // fragments a second
        float pace_max = 0;
        float backlog = 0;  // the worst anywhere, weighed for these links
    };
    struct Queue {
        std::size_t commands = 0;
        bool is_urgent = false;  // its first
    };
    enum class Verdict : std::uint8_t {
        wait,
        go,
        uncontested,  // Admission decides
    };
    // In each slot in which a message waits.
    [[nodiscard]] Verdict judge(Instant now, const Air& air, Queue queue);
    // That message is being stamped. Its length is known only once it has been saved.
    void take(Instant now);
    void note_stamped(int fragments);
    // Any source's. They stand in for the length of its own, until it has stamped one in a contest.
    void note_message(std::size_t fragments);

private:
    // From a console's first command until its queue has been empty for a while.
    struct Spell {
        Instant starts;
        int usual_starters = 0;  // when it began
        bool is_burst = false;   // it began with many commands
    };
    struct Contest {
        float boldness = 1;              // times the first share, since some sources want less
        float credit = 0;                // fragments
        float lot = 1;                   // the next turn's price, as a multiple of a message's length
        std::optional<float> fragments;  // of its last message
    };

    void follow_spell(Instant now, Duration passed, const Air& air, Queue queue);
    [[nodiscard]] float pressure(const Air& air) const;
    [[nodiscard]] float room(const Air& air) const;
    [[nodiscard]] bool is_contested(Instant now, const Air& air) const;
    [[nodiscard]] Contest new_contest(Instant now, const Air& air);
    void earn(Contest& contest, Duration passed, const Air& air) const;
    [[nodiscard]] float price(const Contest& contest) const;

    Random random_;
    Instant judged_;
    Instant taken_;
    Queue queue_;  // as last judged
    Spell spell_;
    std::optional<Contest> contest_;
    float usual_fragments_ = 1;  // a message, lately
    float own_rate_ = 0;         // fragments a second
    float urgent_debt_ = 0;      // fragments that have skipped their turns
    bool skips_ = false;         // the message that was last judged
    bool skipped_ = false;       // the one that was last taken, until its length is known
};

}  // namespace emberline
