#include "daemon/host/proof_checker.h"

#include <algorithm>
#include <boost/asio/post.hpp>

namespace emberline {

void ProofChecker::check(std::vector<service::Delivery> entries, Done done) {
    const auto is_settled = [](const service::Delivery& one) {
        return std::holds_alternative<Finding>(one.check);
    };
    if (std::ranges::all_of(entries, is_settled)) {
        finish(std::move(entries), done);
        return;
    }
    if (!thread_) {
        thread_.emplace(1);
    }
    // `done` may hold a connection, so it goes back to the loop's thread to end there too.
    boost::asio::post(*thread_, [this, entries = std::move(entries), done = std::move(done)]() mutable {
        verifier_.settle(entries);
        boost::asio::post(loop_, [this, entries = std::move(entries), done = std::move(done)]() mutable {
            finish(std::move(entries), done);
        });
    });
}

void ProofChecker::finish(std::vector<service::Delivery> settled, const Done& done) {
    std::vector<Entry> entries;
    entries.reserve(settled.size());
    for (service::Delivery& delivery : settled) {
        Entry entry = std::move(delivery).settle();
        if (entry.verdict == Verdict::forged && (!newest_forged_ || entry.index > newest_forged_->index)) {
            newest_forged_ = entry;
        }
        entries.push_back(std::move(entry));
    }
    done(std::move(entries));
}

}  // namespace emberline
