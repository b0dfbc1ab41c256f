#pragma once

#include <map>

#include "core/entry/entry.h"
#include "radio/medium.h"

namespace emberline {

// Holds the spans in a log against true time: where two say which command is later, that is so. And they
// do say it where one console has stamped two in a row, in their true order. Throws BrokenInvariant.
class SpanCheck {
public:
    // As far as that boot of a console was told, it may have been given at any time from `from` to `until`.
    struct Try {
        NodeId console{};
        std::uint32_t boot = 0;
        TrueTime from = -forever;
        TrueTime until{};
        // By the console's own clock, which may stand.
        std::optional<Instant> own_from;
        Instant came;
    };

    // It passes over an entry with no giver. Only a try that its console has taken can make an entry.
    void given(const Giver& giver, const Try& attempt, bool is_taken = true);
    // Takes each entry as it first joins the log.
    void check(const Entry& entry, TrueTime now);
    void booted(NodeId console, std::uint32_t boot) { boots_[console] = boot; }
    void give_up_after(LogIndex last);

private:
    struct Truth {
        TrueTime from = -forever;
        TrueTime until = forever;
        std::vector<Try> tries;
    };
    struct Logged {
        LogIndex index = 0;
        Stamp stamp = 0;
        Span span;
        Truth truth;
        TrueTime at{};
        std::optional<Try> attempt;  // that made the entry, unless its console has restarted since it came
    };

    static void compare(const Logged& one, const Logged& other);

    std::map<std::pair<std::uint16_t, std::uint32_t>, Truth> given_;
    std::map<NodeId, std::uint32_t> boots_;
    std::vector<Logged> log_;
};

}  // namespace emberline
