/* Declares each parameter of FOR_PARAMETERS, and reads it from the environment. */

#define DECLARE_PARAMETER(name) hidden int name;
#define READ_PARAMETER(name) name = getenv(#name) ? atoi(getenv(#name)) : 0;

FOR_PARAMETERS(DECLARE_PARAMETER)

inline read_environment() {
  c_code { FOR_PARAMETERS(READ_PARAMETER) }
}
