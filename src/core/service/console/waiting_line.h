#pragma once

#include "core/service/console/command_book.h"
#include "core/time/pace.h"

namespace emberline {

// The commands that wait for a stamp, in the order of their turns, and when each expires.
class WaitingLine {
public:
    explicit WaitingLine(Pace pace) : pace_(pace) {}

    // Commands of earlier boots were given before the first time that it is told.
    void note_time(Instant now) {
        began_ = std::min(began_, now);
        latest_ = std::max(latest_, now);
    }
    [[nodiscard]] Instant began() const { return began_; }

    void add(BookedCommand& command);
    void remove(BookedCommand& command);
    // Moves its submission later, and its expiry with it. It need not be in the line.
    void postdate(BookedCommand& command, Instant submitted);
    // A message that is stamped ahead waits for its time. What would expire meanwhile loses its turn, so that
    // it holds up no other, and is called expired only when it is.
    void set_aside_expiring(Instant stamp_time);

    [[nodiscard]] auto begin() const { return turns_.begin(); }
    [[nodiscard]] auto end() const { return turns_.end(); }
    [[nodiscard]] std::size_t size() const { return turns_.size() + too_late_.size(); }
    [[nodiscard]] std::optional<Instant> next_expiry() const;
    [[nodiscard]] BookedCommand* first_expired(Instant now) const;

    // These are of any command. One of an earlier boot has neither time.
    [[nodiscard]] std::optional<Instant> given_at(const BookedCommand& command) const;
    [[nodiscard]] std::optional<Instant> expiry_of(const BookedCommand& command) const;
    [[nodiscard]] std::optional<Instant> placed_at(const BookedCommand& command) const;  // among the others
    // When it reached the console that has passed it on.
    [[nodiscard]] std::optional<Instant> first_taken_at(const BookedCommand& command) const;
    [[nodiscard]] bool expired_on_its_way(const BookedCommand& command) const;
    // Its wait is not too long, nor too doubtful, for an entry that is stamped soon to tell it to the second.
    [[nodiscard]] bool can_tell_wait(const BookedCommand& command) const;

private:
    struct UrgentFirst {
        bool operator()(const BookedCommand* left, const BookedCommand* right) const;
    };

    Pace pace_;
    Instant began_ = Instant::max();
    Instant latest_;
    std::set<BookedCommand*, UrgentFirst> turns_;
    std::set<BookedCommand*> too_late_;
    std::map<std::pair<Instant, Ticket>, BookedCommand*> expiries_;
};

}  // namespace emberline
