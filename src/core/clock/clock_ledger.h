#pragma once

#include <optional>

#include "core/clock/clock_name.h"

namespace emberline {

// Which clock made which stamps. It is a function of the messages in the order, so every node that has an
// entry has the ledger for it: from those messages, a checkpoint or its disk.
class ClockLedger {
public:
    struct Clock {
        ClockName name{};
        // Clocks that links join are of one family, and their readings differ as their offsets do.
        std::uint8_t family = 0;
        Stamp offset = 0;
        Stamp first = 0;  // no command by it is earlier
        Stamp last = 0;   // the last by a source that has left it; 0 if there is none
        bool operator==(const Clock&) const = default;
    };

    static constexpr std::size_t retired_max = 4;  // a brief checkpoint has room for so many

    // These take the order's messages and changes, in order. `last_command` is that source's, or 0.
    void announce(SourceIndex source, const ClockAnnouncement& announcement, Stamp last_command, Stamp stamp);
    void count_command(SourceIndex source, Stamp stamp);
    void drop(SourceIndex source, Stamp last_command);

    [[nodiscard]] std::span<const Clock> clocks() const { return clocks_; }
    [[nodiscard]] const Clock* find(ClockName name) const;
    [[nodiscard]] std::optional<ClockName> name_at(SourceIndex source) const;
    [[nodiscard]] bool is_in_use(const Clock& clock) const;
    // It is in use. While none is, it made the last command.
    [[nodiscard]] bool is_current(const Clock& clock) const;
    // Where a source last changed its clock or brought a new one. Nobody can count back past that.
    [[nodiscard]] Stamp last_break() const { return last_break_; }
    // One of these made a command's stamp; `source` is its console's place, if it has one now. Empty if
    // there is no telling.
    [[nodiscard]] std::vector<Clock> makers_of(Stamp stamp, std::optional<SourceIndex> source) const;
    [[nodiscard]] Stamp forgotten_through() const { return forgotten_through_; }

    bool operator==(const ClockLedger&) const = default;
    void write(BitWriter& out) const;
    void read(BitReader& in);

private:
    static void code(auto& io, auto& ledger);
    [[nodiscard]] bool keeps_time(SourceIndex source, ClockName name) const;
    [[nodiscard]] Clock& at(ClockName name);
    void leave(SourceIndex source, Stamp last_command);
    void link(ClockName name, const ClockLink& link);
    void prune();

    std::vector<Clock> clocks_;
    std::vector<std::optional<ClockName>> sources_;  // by source index
    Stamp forgotten_through_ = 0;
    Stamp last_break_ = 0;
};

void write_announcement(BitWriter& out, const ClockAnnouncement& announcement);
[[nodiscard]] ClockAnnouncement read_announcement(BitReader& in);

}  // namespace emberline
