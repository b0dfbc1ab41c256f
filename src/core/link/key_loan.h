#pragma once

#include <functional>

#include "core/link/key_feed.h"
#include "core/wire/history_call.h"

namespace emberline {

// The keys that prove calls between two histories. A call counts only under the hearer's key or a later one,
// so whoever has the later key lends it, in the other's wrap.
//
// An honest unit may have joined an order that revoked units run, and must not vouch for that. So it names
// its voters, and the lender rules whether most of them may have the later key.
class KeyLoan {
public:
    struct Host {
        NodeId self;
        KeyFeed& keys;
        std::function<std::vector<SeatedUnit>()> voters;  // none without a view
        // Whether the orders from that key to the one in use have shut the unit out. Nothing if unknown.
        std::function<std::optional<bool>(KeyNumber, SeatedUnit)> is_shut_out;
    };
    struct Key {
        KeyNumber number = 0;
        MeshKey key{};
    };

    explicit KeyLoan(Host host) : host_(std::move(host)) {}

    // Borrows the call's key, and takes its ruling. `is_answer` if it echoes this unit's challenge.
    void hear(Instant now, const HistoryCall& call, bool is_answer);
    void lend(const HistoryQuestion& question, HistoryCall& call) const;
    // For a question: none until a later key has been heard of.
    [[nodiscard]] std::vector<SeatedUnit> voters_to_name() const;

    // The one that it uses, and then a borrowed one that is no earlier.
    [[nodiscard]] std::vector<Key> keys() const;
    [[nodiscard]] Key own() const;
    // The latest of those under which the call is proved.
    [[nodiscard]] std::optional<KeyNumber> proves(const HistoryCall& call) const;
    // The latest under which this unit may say that its own order works.
    [[nodiscard]] KeyNumber vouches_up_to() const;
    // Whether most of its present voters may have that later key. Nothing until a lender has said.
    [[nodiscard]] std::optional<bool> are_voters_fit_for(KeyNumber later) const;
    [[nodiscard]] bool has_other_key_of_this_number(const HistoryQuestion& question) const;

private:
    [[nodiscard]] std::optional<bool> rule_on(const HistoryQuestion& question) const;

    Host host_;
    std::optional<Key> borrowed_;
    std::optional<Ruling> ruling_;  // the last that was of its voters
    KeyNumber latest_heard_ = 0;
};

}  // namespace emberline
