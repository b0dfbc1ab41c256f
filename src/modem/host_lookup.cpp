#include "modem/host_lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <thread>

namespace emberline {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;
using Found = std::pair<error_code, Endpoints>;

constexpr std::chrono::milliseconds look_gap{10};

struct Lookup {
    boost::asio::steady_timer timer;
    std::future<Found> found;
    LookupHandler handler;
};

Found resolve(const HostPort& place) {
    boost::asio::io_context own_loop;
    error_code error;
    const auto found = tcp::resolver{own_loop}.resolve(place.host, std::to_string(place.port), error);
    return {error, {found.begin(), found.end()}};
}

// The loop asks the thread, which cannot be stopped and may outlive it.
void await(const std::shared_ptr<Lookup>& lookup) {
    lookup->timer.expires_after(look_gap);
    lookup->timer.async_wait([lookup](const error_code& /*never*/) {
        if (lookup->found.wait_for(std::chrono::seconds{0}) == std::future_status::ready) {
            std::apply(lookup->handler, lookup->found.get());
        } else {
            await(lookup);
        }
    });
}

}  // namespace

void look_up(const boost::asio::any_io_executor& loop, const HostPort& place, LookupHandler handler) {
    const auto answer = [&](error_code error, Endpoints endpoints) {
        boost::asio::post(loop, std::bind_front(handler, error, std::move(endpoints)));
    };
    error_code is_name;
    if (const auto address = boost::asio::ip::make_address(place.host, is_name); !is_name) {
        return answer({}, {{address, place.port}});
    }
    std::packaged_task<Found()> task{[place] { return resolve(place); }};
    std::future<Found> found = task.get_future();
    try {
        std::thread{std::move(task)}.detach();
    } catch (const std::system_error&) {
        return answer(boost::asio::error::try_again, {});
    }
    await(std::make_shared<Lookup>(
        Lookup{boost::asio::steady_timer{loop}, std::move(found), std::move(handler)}));
}

}  // namespace emberline
