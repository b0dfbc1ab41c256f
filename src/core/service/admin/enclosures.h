// A history loses nothing that the register knows. So its record comes with the register's newest key, and
// with the records that the first node's log lacks. Those become its first entries, and so precede every
// command.
#pragma once

#include "core/replica/order_host.h"
#include "core/service/roster/admin_chain.h"

namespace emberline {

struct Enclosures {
    std::vector<Draft> entries;  // in the order in which they count
    std::vector<Bytes> pages;    // of the history's key
    bool has_all_orders = false;
};

// It passes over whatever is not the authority's, or of no use.
[[nodiscard]] Enclosures sort_enclosures(const History& history, std::span<const Bytes> enclosed,
                                         const PublicKey& authority, const AdminChain& chain);

}  // namespace emberline
