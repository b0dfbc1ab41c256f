// Boost.URL 1.81 is built into its user by including this in exactly one file.
#include <boost/url/src.hpp>
