#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <map>

#include "core/proof/proof_check.h"

namespace emberline {

struct UncheckedEntry {
    Entry entry;
    ProofCheck check;
};

// Checks proofs on a thread of its own, since a signature can take a small board longer than a radio waits.
class ProofChecker {
public:
    using Done = std::function<void(std::vector<Entry>)>;
    static constexpr std::size_t remembered_max = 1024;

    explicit ProofChecker(boost::asio::io_context& loop) : loop_(loop) {}

    // `done` runs on the loop's thread, and at once if no entry needs any arithmetic.
    void check(std::vector<UncheckedEntry> entries, Done done);
    // Of those checked in this boot.
    [[nodiscard]] const std::optional<Entry>& newest_forged() const { return newest_forged_; }

private:
    using Findings = std::map<SignatureCheck, Finding>;

    [[nodiscard]] Finding recall_or_run(const ProofCheck& check);
    void finish(std::vector<UncheckedEntry> settled, const Done& done);

    boost::asio::io_context& loop_;
    std::optional<Entry> newest_forged_;
    // Followers all ask about the same entries, and a pack's entries about one signature. Only the checking
    // thread touches these two.
    Findings remembered_;
    std::deque<Findings::iterator> oldest_first_;
    std::optional<boost::asio::thread_pool> thread_;  // most relays never need it
};

}  // namespace emberline
