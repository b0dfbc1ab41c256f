#include "daemon/links/link_keeper.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "core/base/backoff.h"
#include "core/base/require.h"
#include "daemon/links/link_tls.h"
#include "table/text.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr auto tick_period = 100ms;
constexpr Backoff dial_gap{.first = 250ms, .quick_tries = 4, .longest = 4s};
// A link that ends sooner counts as a failed try, so one that flaps is dialled ever more seldom.
constexpr auto steady_time = 10s;
constexpr std::size_t peers_max = 32;
// Past this many that have yet to prove themselves, the oldest goes, or strangers could keep every peer out.
constexpr std::size_t callers_max = 64;
constexpr auto accept_pause = 50ms;  // out of descriptors, accepting again at once would spin

HostPort place_of(std::string_view option, const std::string& address) {
    const std::optional<HostPort> place = parse_host_port(address);
    if (!place) {
        throw InputError(fmt::format("{} takes HOST:PORT, and not {}", option, in_quotes(address)));
    }
    return *place;
}

}  // namespace

LinkKeeper::LinkKeeper(boost::asio::io_context& loop, const LinkOptions& options)
    : tls_(make_link_tls()), accept_pause_(loop), tick_(loop) {
    if (options.peers.size() > peers_max) {
        throw InputError(fmt::format("a node dials {} peers at most", peers_max));
    }
    for (const std::string& address : options.peers) {
        if (peers_.emplace_back(Peer{place_of("--peer", address)}).place.port == 0) {
            throw InputError(
                fmt::format("--peer {} needs the port of that node's --peer-listen", in_quotes(address)));
        }
    }
    if (options.listen.empty()) {
        return;
    }
    const HostPort place = place_of("--peer-listen", options.listen);
    try {
        acceptor_.emplace(loop, *tcp::resolver{loop}.resolve(place.host, std::to_string(place.port)).begin());
    } catch (const boost::system::system_error& error) {
        throw InputError(
            fmt::format("cannot listen for peers on {}: {}", to_string(place), error.code().message()));
    }
}

void LinkKeeper::start(NodeHost& host) {
    host_ = &host;
    if (acceptor_) {
        accept();
    }
    if (!peers_.empty()) {
        tend();
    }
}

std::optional<std::string> LinkKeeper::listening_address() const {
    if (!acceptor_) {
        return std::nullopt;
    }
    const tcp::endpoint local = acceptor_->local_endpoint();
    return to_string({local.address().to_string(), local.port()});
}

LinkConnection& LinkKeeper::add_connection(LinkConnection::Watcher watcher) {
    const ip::StreamId id{++last_id_};
    return *(connections_[id] = std::make_shared<LinkConnection>(
                 LinkConnection::Host{*host_, tls_, counters_}, id, std::move(watcher)));
}

void LinkKeeper::accept() {
    acceptor_.value().async_accept([this](error_code error, tcp::socket socket) {
        if (error) {
            accept_pause_.expires_after(accept_pause);
            accept_pause_.async_wait([this](error_code) { accept(); });
            return;
        }
        auto callers = connections_ | std::views::values | std::views::filter([](const auto& one) {
                           return !one->is_open() && !one->session().has_dialled;
                       });
        if (std::cmp_greater_equal(std::ranges::distance(callers), callers_max)) {
            callers.front()->end("too many others have called since");
        }
        add_connection(std::bind_front(&LinkKeeper::on_answered, this)).answer(std::move(socket));
        accept();
    });
}

// A public port meets strangers all day, so those are only counted.
void LinkKeeper::on_answered(LinkConnection& connection, const std::string& fault) {
    const auto peer = fmt::underlying(connection.session().peer);
    if (connection.is_open()) {
        ++counters_.opened;
        spdlog::info("the link from node {} at {} is up", peer, connection.address());
        return;
    }
    if (connection.has_opened()) {
        spdlog::info("the link from node {} at {} is down: {}", peer, connection.address(), fault);
    } else {
        ++counters_.refused;
    }
    connections_.erase(connection.id());
}

void LinkKeeper::tend() {
    std::ranges::for_each(peers_, std::bind_front(&LinkKeeper::dial_if_due, this));
    tick_.expires_after(tick_period);
    tick_.async_wait([this](error_code) { tend(); });
}

// A change of key ends a link, and dialling again takes three round trips. So the next one is opened early.
void LinkKeeper::dial_if_due(Peer& peer) {
    if (Clock::now() < peer.dials_at || peer.connections.size() > 1) {
        return;
    }
    std::optional<KeyNumber> after;
    if (!peer.connections.empty()) {
        const LinkConnection& present = *connections_.at(peer.connections.front());
        after = present.session().key_number;
        if (!present.is_open() || host_->node().mesh_keys().rbegin()->first <= after) {
            return;
        }
    }
    LinkConnection& connection =
        add_connection(std::bind_front(&LinkKeeper::on_dialled, this, std::ref(peer)));
    peer.connections.push_back(connection.id());
    connection.dial(peer.place, after);
}

void LinkKeeper::on_dialled(Peer& peer, LinkConnection& connection, const std::string& fault) {
    if (connection.is_open()) {
        ++counters_.opened;
        peer.opened_at = Clock::now();
        if (!std::exchange(peer.fault, {}).empty()) {
            spdlog::info("the link to node {} at {} is up", fmt::underlying(connection.session().peer),
                         connection.address());
        }
        return;
    }
    const bool was_steady = connection.has_opened() && Clock::now() - peer.opened_at >= steady_time;
    peer.failures = was_steady ? 0 : peer.failures + 1;
    peer.dials_at = Clock::now() + (was_steady ? Duration{} : dial_gap.least_after(peer.failures));
    std::erase(peer.connections, connection.id());
    const bool is_up = !peer.connections.empty() && connections_.at(peer.connections.front())->is_open();
    if (!is_up && std::exchange(peer.fault, fault) != fault) {
        spdlog::warn("the link to {} is down: {}", connection.address(), fault);
    }
    connections_.erase(connection.id());
}

void LinkKeeper::carry_out(ip::StreamEffects effects) {
    for (const auto& [id, packet] : effects.packets) {
        if (const auto found = connections_.find(id); found != connections_.end()) {
            found->second->send(packet);
        }
    }
    for (const auto& [id, ending] : effects.ended) {
        counters_.malformed += ending == ip::Ending::malformed ? 1 : 0;
        if (const auto found = connections_.find(id); found != connections_.end()) {
            found->second->end(std::string{ip::ending_words.at(static_cast<std::size_t>(ending))});
        }
    }
}

void LinkKeeper::describe(std::vector<ip::LinkStatus>& links) const {
    std::erase_if(links,
                  [&](const ip::LinkStatus& link) { return !connections_.contains(link.stream.value()); });
    for (ip::LinkStatus& link : links) {
        const LinkConnection& connection = *connections_.at(link.stream.value());
        link.address = connection.address();
        link.dials = connection.session().has_dialled;
    }
    for (const Peer& peer : peers_) {
        if (!peer.fault.empty()) {
            links.push_back({.address = to_string(peer.place), .dials = true, .fault = peer.fault});
        }
    }
}

}  // namespace emberline
