#include "daemon/host/batch_verifier.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

namespace emberline {

namespace {

constexpr std::size_t signatures_worth_a_thread = 3;
constexpr unsigned threads_max = 8;  // with more, reading and writing the entries takes most of the time

}  // namespace

void BatchVerifier::settle(std::span<service::Delivery> entries) {
    std::vector<Findings::iterator> fresh;
    for (const service::Delivery& one : entries) {
        if (const auto* const signature = std::get_if<SignatureCheck>(&one.check)) {
            if (const auto [place, is_new] = remembered_.try_emplace(*signature, Finding::forged); is_new) {
                fresh.push_back(place);
            }
        }
    }
    verify_in_parallel(fresh);
    for (service::Delivery& one : entries) {
        const auto* const signature = std::get_if<SignatureCheck>(&one.check);
        one.check = signature != nullptr ? remembered_.at(*signature) : run_check(one.check);
    }
    oldest_first_.insert(oldest_first_.end(), fresh.begin(), fresh.end());
    for (; oldest_first_.size() > remembered_max; oldest_first_.pop_front()) {
        remembered_.erase(oldest_first_.front());
    }
}

void BatchVerifier::verify_in_parallel(std::span<const Findings::iterator> fresh) {
    std::atomic<std::size_t> next = 0;
    const auto work = [&] {
        for (std::size_t place = next++; place < fresh.size(); place = next++) {
            fresh[place]->second = run_check(fresh[place]->first);
        }
    };
    static const std::size_t threads =
        std::clamp(std::thread::hardware_concurrency(), 2U, threads_max + 1) - 1;
    std::vector<std::future<void>> helpers;
    while (helpers.size() + 1 < std::min(threads, fresh.size() / signatures_worth_a_thread)) {
        if (!pool_) {
            pool_.emplace(threads - 1);
        }
        helpers.push_back(boost::asio::post(*pool_, boost::asio::use_future(work)));
    }
    work();
    for (std::future<void>& helper : helpers) {
        helper.get();
    }
}

}  // namespace emberline
